// The node closes a WebSocket that has over 1,000 shapes (code 1008). The package treats every `closed` frame as a
// reason to resume, with the same shapes, so with `transport: "websocket"` one shape too many stops all the others for
// ever, and no stream sees an error. That breaks promises 4 and 5 for the 1,000 shapes that were within the limit. Over
// POST only the newcomer is refused.
import { ShapeStream } from '@electric-sql/client';
import WebSocket from 'ws';
import { Node, Postgres, sleep, until } from '../lib.mjs';
import { loadPackage, setUpFailed, verdict } from './support.mjs';

const { createChannel } = await loadPackage();
const pg = new Postgres(),
  db = await pg.database(
    'app',
    `CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT g, 0 FROM generate_series(1, 1001) g`,
  );
const node = new Node('node', pg.url('app')),
  url = `http://127.0.0.1:${node.port}`;
if (!(await node.healthy())) setUpFailed('the node is not healthy');

const channel = createChannel({ url, WebSocket, transport: 'websocket' }),
  values = new Map(),
  errors = [];
const follow = (id) =>
  new ShapeStream({
    url: `${url}/v1/shape`,
    params: { table: 't', where: `id = ${id}` },
    fetchClient: channel.fetchClient,
    onError: (e) => void errors.push(e),
  }).subscribe((messages) => messages.forEach((m) => m.value && values.set(id, m.value.v)));
const delivers = async (v, ms) => {
  await db.query(`UPDATE t SET v = ${v} WHERE id = 1`);
  return until(() => values.get(1) === v, ms);
};
for (let id = 1; id <= 1000; id++) {
  follow(id);
  if (id % 50 === 0) await until(() => values.size === id, 20000);
}
if (values.size !== 1000 || !(await delivers(1, 20000))) setUpFailed('a channel of 1,000 shapes does not deliver');

follow(1001);
await sleep(3000);
const isDelivered = await delivers(2, 40000);
verdict(
  !isDelivered &&
    `after a 1,001st shape was added, a change to the first did not arrive in 40 s, and the streams saw ${errors.length} errors. Only the newcomer may be refused`,
);
