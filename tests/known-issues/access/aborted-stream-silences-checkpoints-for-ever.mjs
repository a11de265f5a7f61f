// A shape counts as absent until its HTTP request settles, even after its stream has been aborted. Node 20's own
// `fetch` never settles `text()` if the abort comes while a gzip body that has fully arrived is being inflated. One
// screen that is closed during its first sync then silences `onCheckpoint` for good, although every remaining shape is
// current. That breaks the package's README (promise 5).
import { Shape, ShapeStream } from '@electric-sql/client';
import WebSocket from 'ws';
import { Node, Postgres, sleep, until } from '../lib.mjs';
import { loadPackage, setUpFailed, verdict } from './support.mjs';

const { createChannel } = await loadPackage();
const pg = new Postgres(),
  db = await pg.database(
    'app',
    `CREATE TABLE a (id int PRIMARY KEY, v int); INSERT INTO a VALUES (1, 0);
  CREATE TABLE big (id int PRIMARY KEY, body text); INSERT INTO big SELECT g, repeat('x', 1500) FROM generate_series(1, 600) g`,
  );
const node = new Node('node', pg.url('app')),
  url = `http://127.0.0.1:${node.port}`;
if (!(await node.healthy())) setUpFailed('the node is not healthy');
await node.shape({ table: 'big' });

// The runtime's own fetch. It only tells the script when a response's headers have come.
let onHeaders = () => {};
const channel = createChannel({
  url,
  WebSocket,
  fetch: async (...request) => {
    const response = await fetch(...request);
    onHeaders();
    return response;
  },
});
const follow = (table, signal) =>
  new Shape(new ShapeStream({ url: `${url}/v1/shape`, params: { table }, signal, fetchClient: channel.fetchClient }));
const a = follow('a');
let calls = 0,
  absent = [];
channel.onCheckpoint(() => calls++);
channel.onCheckpoint((it) => (absent = it.absent), { partial: true });
if (!(await until(() => calls, 15000))) setUpFailed('no checkpoint came');

for (let i = 0; i < 60; i++) {
  // a screen opens, and is closed while its rows are arriving
  const abort = new AbortController(),
    closed = new Promise((ok) => (onHeaders = () => setTimeout(() => ok(abort.abort()), i % 12)));
  follow('big', abort.signal);
  await closed;
}
await sleep(3000);
const before = calls;
for (let i = 0; i < 45 && calls === before; i++) {
  await db.query('UPDATE a SET v = v + 1');
  await sleep(1000);
}
verdict(
  calls === before &&
    `the only running shape is at v = ${a.currentRows[0].v}, but onCheckpoint was not called in 45 s, because aborted streams are still absent (${absent}). It must be called`,
);
