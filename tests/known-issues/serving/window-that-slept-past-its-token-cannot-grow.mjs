// A device sleeps until its token has expired, wakes with a new one, and resumes its window exactly. When its user scrolls,
// `grow` gets a 409 `access_lapsed` and the whole larger window is downloaded. No row changed while it slept, and the window
// grows at a position long after the gap between the tokens.
//
// Promise: P11, `grow` downloads only the new rows. D9 and D11: `access_lapsed` means that a row changed twice between tokens.
// Trigger: a shape that uses a claim other than `sub`, and any gap of over 5 s between two tokens.
// Control: the same absence, with a token that outlasts it.
// Cause: `SmallerWindow::admit` in crates/http/src/electric/growth.rs refuses every handle that has `has_lapsed`, and
// `Holder::prolong` keeps that mark for as long as the stream lasts.
import WebSocket from 'ws';
import { sleep, until } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { start } from '../clock/support.mjs';
import { device, issue } from './support.mjs';

const { db, connect } = await start(
  `CREATE TABLE task (id int PRIMARY KEY, org int, title text); CREATE INDEX ON task (org);
  INSERT INTO task SELECT n, n % 2, md5(n::text) FROM generate_series(1, 2000) n`,
  '[shapes.tasks]\ntable = "task"\nwhere = "org = $1"\nparams = [{ claim = "org" }]\n',
);

async function sleepAndScroll(org, lifetime) {
  const [store, seen] = [device(), { rows: 0, refetches: [] }];
  const count = (text) => {
    seen.rows += text.match(/"operation":"insert"/g)?.length ?? 0;
  };
  class Socket extends WebSocket {
    constructor(...given) {
      super(...given);
      this.on('message', (data) => count(String(data)));
    }
  }
  const watched = async (url, init) => {
    const response = await fetch(url, init);
    if (response.status === 409) seen.refetches.push(response.headers.get('sharedview-refetch-reason'));
    count(await response.clone().text());
    return response;
  };
  const open = async (bearer) => {
    const client = connect(org, { token: bearer, store: store(), fetch: watched, WebSocket: Socket });
    const list = client.query('tasks', { orderBy: 'id', limit: 500 });
    if (!(await until(() => list.status === 'live', 30000))) broken('the window did not load');
    return { client, list };
  };
  await (await open(issue(org, lifetime, org))).client.close();
  await sleep(13000);
  seen.rows = 0;
  const { list } = await open(issue(org, 3600, org));
  await sleep(7000);
  await db.query(`UPDATE task SET title = 'awake' WHERE id = ${2 - org}`);
  if (!(await until(() => list.rows[0].title === 'awake', 20000)) || seen.rows) broken('the window did not resume');
  await list.grow(510);
  return seen;
}
const [control, seen] = await Promise.all([sleepAndScroll(0, 3600), sleepAndScroll(1, 5)]);
if (control.rows !== 10) broken(`the control downloaded ${control.rows} rows`);
verdict(seen.rows > 10 && `growing from 500 to 510 rows got a 409 ${seen.refetches}, and downloaded ${seen.rows} rows`);
