// A channel counts towards a user's limits only through its shapes. Once an HTTP/2 connection has shown one token, it
// is charged for nothing, and can have 128 POSTs to /v1/channel that never finish opening, each with thousands of
// queued `ended` frames. A user may have 200 connections. That breaks "no one user can use up a node's memory"
// (SECURITY.md).
import http2 from 'node:http2';
import { Postgres, sleep } from '../lib.mjs';
import { Engine, setUpFailed, token, verdict } from './support.mjs';

const CONNECTIONS = 20,
  STREAMS = 127,
  ALLOWED_MIB = 512;
const pg = new Postgres();
await pg.database('app', 'CREATE TABLE notes (id int PRIMARY KEY, owner int)');
const node = await new Engine(
  'node',
  pg.url('app'),
  `[shapes.mine]\ntable = "notes"\nwhere = "owner = $1"\nparams = [{ claim = "sub" }]\n`,
).ready();
await node.sync('/v1/shapes/mine', { bearer: token(7) });
const before = node.memory(),
  frame = `${JSON.stringify({ type: 'open', more: true, shapes: Array.from({ length: 2900 }, () => ({ id: 1, handle: '' })) })}\n`;

let answered = 0,
  peak = before;
await Promise.all(
  Array.from({ length: CONNECTIONS }, async () => {
    const connection = http2.connect(node.url, { maxSessionMemory: 100 }).on('error', () => {});
    const status = await new Promise((ok) =>
      connection
        .request({ ':path': '/v1/shapes/mine?offset=-1', authorization: `Bearer ${token(7)}` })
        .on('response', (it) => ok(it[':status']))
        .on('error', ok)
        .resume(),
    );
    if (status !== 200) setUpFailed(`the user's first request got ${status}`);
    for (let i = 0; i < STREAMS; i++)
      connection
        .request({ ':method': 'POST', ':path': '/v1/channel' })
        .on('error', () => {})
        .on('close', () => answered++)
        .resume()
        .write(frame);
  }),
);
for (let i = 0; i < 100; i++) {
  await sleep(250);
  peak = Math.max(peak, node.memory());
}
console.log(
  `${CONNECTIONS * STREAMS} requests, of which ${answered} have ended; ${before} MiB before, and ${peak} MiB at the peak`,
);
verdict(
  !(peak - before <= ALLOWED_MIB) &&
    `one user made the node hold ${peak - before} MiB more, with ${CONNECTIONS} of the 200 connections that a user may have, and ${CONNECTIONS * STREAMS - answered} open requests where requests_per_user is 100. It must stay bounded (under ${ALLOWED_MIB} MiB here)`,
);
