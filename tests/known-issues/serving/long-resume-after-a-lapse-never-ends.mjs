// A client comes back with a new token, after its last one has expired. If reading what it missed takes longer than a
// token lasts, it never gets a page: each request reads the whole history, finds its token expired, and answers 401. The
// client keeps its old rows for good, and the node repeats the work. Without the gap, the same resume advances page by page.
//
// Promise: B3, a client that reconnects gets what it missed or an explicit refetch. D48, whoever is behind gains on the log.
// Trigger: a shape that uses a claim other than `sub`, a search over a long history, and tokens of 3 s. --heartbeat and
// --linger are shortened to match. With tokens of 60 s it takes one of the resumes of minutes that the manual allows.
// Control: a client whose first token outlasted its absence, and which then uses the same short tokens.
// Cause: `Lapse::check` in crates/http/src/access/term.rs reads up to the head within one request, and keeps no progress.
// Its only bound counts the client's own changes. `check_expiry` in electric/shapes.rs then throws the answer away.
import { sleep } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { MATCH, issue, search, startTasks, writeHistory } from './support.mjs';

const LIFETIME = 3;
const { db, node } = await startTasks('org', ['--heartbeat', '500ms']);
const ask = ({ user, place }, lifetime = LIFETIME) =>
  node.get('/v1/shapes/tasks', {
    where: search(user),
    bearer: issue(user, lifetime),
    ms: 300000,
    ...place,
  });
async function open(user, lifetime) {
  const { status, text, handle, offset } = await ask({ user, place: { offset: '-1' } }, lifetime);
  if (status !== 200 || !text.includes('up-to-date')) broken(`the first sync got ${status} ${text}`);
  return { user, place: { handle, offset } };
}
const [control, client] = [await open(1, 3600), await open(2, LIFETIME)];
await sleep(10000);
await writeHistory(db);
await sleep(2000);

// Returns the statuses of the last requests that made no progress, once there are three.
async function resume(client) {
  const began = Date.now();
  for (let fruitless = []; ;) {
    const { status, text, handle, offset } = await ask(client);
    if (status === 409 || text.includes(MATCH)) return { seconds: (Date.now() - began) / 1000 };
    if (status === 200) [client.place, fruitless] = [{ handle, offset }, []];
    else if (fruitless.push(status) === 3) return { seconds: (Date.now() - began) / 1000, fruitless };
  }
}
const usual = await resume(control);
if (usual.fruitless) broken(`the control got ${usual.fruitless}`);
const { seconds, fruitless } = await resume(client);
if (!fruitless && usual.seconds < 2 * LIFETIME) broken(`the resume takes only ${usual.seconds} s`);
verdict(fruitless && `it got only ${fruitless} in ${seconds} s, where the control resumed in ${usual.seconds} s`);
