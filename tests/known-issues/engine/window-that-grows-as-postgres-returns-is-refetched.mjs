// A window that is growing at the moment when the engine reconnects to a restarted Postgres gets a 409 `shape_changed`, and is
// downloaded again. Nothing has changed, and the same request succeeds a moment before and a moment after.
//
// Promise: D61, a restart of Postgres causes no refetch. P11, a growth downloads only the new rows. D11, the reason is false.
// Trigger: any restart of Postgres. Many requests are kept in flight, so that some meet it.
// Control: the same requests with no restart.
// Cause: `Shapes::grow` in crates/http/src/electric/shapes.rs admits the smaller window once, and the larger one in a loop that
// tries again in a new incarnation. `Handle::grow_into` in crates/serve/src/admission.rs takes that difference for a change of shape.
import { execFile } from 'node:child_process';
import { promisify } from 'node:util';
import { dir, sleep } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { issue, startTasks } from './support.mjs';

const { node, postgres } = await startTasks(5000);
const ask = (limit, place) =>
  node.get('/v1/shapes/tasks', { bearer: issue('ann', 3600), order_by: 'id', limit, ...place });
const { status, handle, offset } = await ask(1, { offset: '-1' });
if (status !== 200) broken(`the first sync got ${status}`);

const reasons = [];
async function keepGrowing(limit) {
  for (;;) {
    const answer = await ask(limit, { handle, offset, grows_from: 1 });
    if (answer.status === 409) reasons.push(answer.headers.get('sharedview-refetch-reason'));
  }
}
for (let n = 0; n < 64; n++) keepGrowing(900 + n);
await sleep(3000);
if (reasons.length) broken(`with no restart, a growth got ${reasons[0]}`);

const restart = [...postgres.as, `${postgres.bin}/pg_ctl`, '-D', postgres.data, '-l', postgres.log, 'restart'];
let restarts = 0;
for (; restarts < 10 && !reasons.length; restarts++) {
  await promisify(execFile)(restart[0], restart.slice(1), { cwd: dir });
  await sleep(3000);
}
verdict(reasons.length > 0 && `${reasons.length} growths got a 409 ${reasons[0]} in ${restarts} restarts of Postgres`);
