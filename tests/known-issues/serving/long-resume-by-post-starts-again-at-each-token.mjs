// Where WebSockets are blocked, our client drops its channel to renew its token. A channel gives no checkpoint while a
// member catches up over changes that do not concern it, so each renewal loses all progress. If the resume takes longer
// than a token lasts, the client stays `behind` for good, with all its queries, and the node repeats the work.
//
// Promise: B3, a client that reconnects gets what it missed or an explicit refetch. D48, whoever is behind gains on the log.
// Trigger: `transport: "sse"`, a search over a long history, and tokens of 4 s. The shape uses only `sub`.
// Control: the same resume with one long token.
// Cause: `Channel::request_checkpoint` in crates/serve/src/channel/mod.rs asks for none unless every member has its feed,
// and `next_checkpoint` wants one only for events. So the pages of a catch-up that have no events never move the cursor.
import { sleep, until } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { device, issue, search, startTasks, writeHistory } from './support.mjs';

const LIFETIME = 4;
const { db, connect } = await startTasks('sub', []);
const stores = [device(), device()];

// Returns the client's status, and the seconds that it took to get so many rows, if it did.
async function visit(number, lifetime, rows, patience) {
  const began = Date.now();
  const client = connect(1, { transport: 'sse', token: () => issue(1, lifetime), store: stores[number]() });
  const list = client.query('tasks', { where: search(number + 1) });
  const hasRows = await until(() => list.status === 'live' && list.rows.length === rows, patience * 1000);
  const outcome = { status: list.status, seconds: hasRows && (Date.now() - began) / 1000 };
  await client.close();
  return outcome;
}
for (const number of [0, 1]) if (!(await visit(number, 3600, 0, 30)).seconds) broken('the search did not load');
await sleep(5000);
await writeHistory(db);
await sleep(2000);

const control = await visit(0, 3600, 1, 120);
if (!control.seconds) broken('the control did not resume');
const patience = Math.ceil(3 * control.seconds);
const { status, seconds } = await visit(1, LIFETIME, 1, patience);
if (seconds && control.seconds < 1.5 * LIFETIME) broken(`the resume takes only ${control.seconds} s`);
verdict(!seconds && `it was still ${status} after ${patience} s, where the control resumed in ${control.seconds} s`);
