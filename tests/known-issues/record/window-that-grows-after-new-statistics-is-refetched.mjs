// A window that grows from a position before the engine last noticed a new index or new statistics gets a 409 `shape_changed`, and downloads
// all its rows again, although no shape has changed and the smaller window resumes.
// Promise: a new index or statistics cause no refetch (D27, D51), and `grow` downloads only the new rows (P11).
// Trigger: a page with saved rows is closed, an index is made and the table is analyzed, and the user comes back and scrolls at once.
// Control: the same with no new index.
// Cause: `grow` (crates/http/src/electric/shapes.rs) admits the larger window as a new client, so on the best access paths, and `can_go_on`
// (crates/serve/src/admission.rs) then refuses any position before those were chosen. A resume stays on the handle's own paths instead.
import { Postgres, env, sleep, until } from '../lib.mjs';
import { broken, engine, verdict } from '../common.mjs';
const { createClient } = await import(`${env.SHAREDVIEW_CLIENT}/dist/index.js`),
  { deviceStore } = await import(`${env.SHAREDVIEW_CLIENT}/dist/device.js`);
const pg = new Postgres();
const db = await pg.database(
  'app',
  `CREATE TABLE item (id int PRIMARY KEY, list int, n int); INSERT INTO item SELECT i, 1 + i / 901, i FROM generate_series(1, 9000) i; ANALYZE`,
);
const node = await engine(pg.url('app'), ['--statistics-interval', '1s']);

async function attempt(indexes) {
  const saved = new Map(),
    seen = { rows: 0, refetches: [] },
    query = { table: 'item', where: 'list = 1', orderBy: 'n', limit: 500 };
  const records = {
    read: async (owner) => new Map(saved.get(owner)),
    owners: async () => [...saved.keys()],
    async write(owner, given, head) {
      if (head !== undefined && saved.get(owner)?.get('head') !== head) return false;
      if (head === undefined) saved.set(owner, new Map());
      for (const [name, text] of given)
        text === null ? saved.get(owner).delete(name) : saved.get(owner).set(name, text);
      return true;
    },
  };
  const open = () =>
    createClient({
      url: `http://127.0.0.1:${node.port}`,
      store: deviceStore(records),
      async fetch(url, init) {
        const r = await fetch(url, init);
        if (url.includes('/v1/channel')) return r;
        if (r.status === 409) seen.refetches.push(r.headers.get('sharedview-refetch-reason'));
        seen.rows += (await r.clone().text()).split('"operation":"insert"').length - 1;
        return r;
      },
    });
  const first = open();
  await first.query(query).ready;
  await first.saved();
  await first.close();
  if (indexes) await db.query('CREATE INDEX ON item (list); ANALYZE item');
  await sleep(4000);
  await db.query('UPDATE item SET n = n + 1 WHERE id = 900');
  const want = await db.one('SELECT n FROM item WHERE id = 900');
  if (
    !(await until(
      async () => (await node.shape({ table: 'item', where: 'list = 1 AND id = 900' })).text.includes(`"n":"${want}"`),
      30000,
    ))
  )
    broken('the engine is behind');
  seen.rows = 0;
  const second = open(),
    list = second.query(query);
  await list.ready;
  await Promise.race([list.grow(510), sleep(20000)]);
  if (list.rows.length !== 510) broken(`the window has ${list.rows.length} rows`);
  await second.close();
  return seen;
}
const control = await attempt(false);
if (control.rows !== 10 || control.refetches.length) broken(`the control downloaded ${JSON.stringify(control)}`);
const { rows, refetches } = await attempt(true);
verdict(
  (rows > 10 || refetches.length) &&
    `growing from 500 to 510 rows after a new index got a 409 (${refetches}) and downloaded ${rows} rows, where 10 do without the index`,
);
