// One user can take all of a node's memory. A first sync that has outlasted its token is sent the net change of its rows, which
// may take 16 MiB. Each request builds its own, and keeps it until its client has read it. No bound counts them, so the 1,000
// requests that a user may have open come to tens of gigabytes. This script makes 100.
//
// Promise: D81, no one user can use up a node's memory. D99.
// Trigger: a shape with a claim other than `sub`, a first sync of several pages, a gap between two tokens, and 7 MB of changed rows.
// Control: the same requests for the same changes, by a user whose tokens had no gap.
// Cause: `Crossings::cross` in crates/http/src/access/crossing.rs bounds each `Net` and the cache of idle ones, but not those
// that requests hold, nor the chunks that are made of them.
import fs from 'node:fs';
import net from 'node:net';
import { sleep, until } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { issue, startTasks } from './support.mjs';

const REQUESTS = 100;
const { db, node } = await startTasks(7000, 'repeat(md5(n::text), 28)');
const megabytes = () => /VmRSS:\s*(\d+)/.exec(fs.readFileSync(`/proc/${node.child.pid}/status`, 'utf8'))[1] >> 10;

// Returns the handle of the first page, and the position of the rows.
async function begin(user, seconds) {
  const { status, handle, offset } = await node.get('/v1/shapes/tasks', { bearer: issue(user, seconds), offset: '-1' });
  if (status !== 200 || !offset.includes('_p')) broken(`the first page got ${status} at ${offset}`);
  return { user, handle, offset: `${parseInt(offset, 10)}_0` };
}
const [control, sleeper] = [await begin('control', 3600), await begin('sleeper', 3)];
await sleep(9500);
for (let n = 0; n < 70; n++) await db.query(`UPDATE task SET title = repeat(md5(title), 28) WHERE id % 70 = ${n}`);
await db.query(`UPDATE task SET title = 'again' WHERE id = 1`);
await sleep(1000);

// Returns how much the node has grown when all the responses have begun. Their client reads no further.
async function growth({ user, ...place }) {
  const before = megabytes();
  const statuses = [];
  const request = `GET /v1/shapes/tasks?${new URLSearchParams(place)} HTTP/1.1\r\nhost: node\r\nauthorization: Bearer ${issue(user, 600)}\r\n\r\n`;
  const sockets = Array.from({ length: REQUESTS }, () => {
    const socket = net.connect(node.port, '127.0.0.1').on('error', () => {});
    socket.write(request);
    return socket.once('data', (head) => statuses.push(String(head).slice(9, 12)) && socket.pause());
  });
  let most = before;
  await until(() => (most = Math.max(most, megabytes())) && statuses.length === REQUESTS, 60000);
  console.log(`${user}: ${before} to ${most} MB, with ${statuses.length} answers of ${[...new Set(statuses)]}`);
  for (const socket of sockets) socket.destroy();
  return most - before;
}
const usual = await growth(control);
if (usual > 300) broken(`the control took ${usual} MB`);
const taken = await growth(sleeper);
verdict(taken > 800 && `${REQUESTS} requests of one user took ${taken} MB, where the control's took ${usual} MB`);
