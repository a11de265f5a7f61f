// The package takes 6 s without a whole frame for a dead node, however many bytes arrive, and a row is never split over
// frames. A row that takes longer than that to download is therefore asked for again for ever, and every shape on the
// channel stalls behind it with no error. A plain stream on the same link gets it. That breaks "committed changes reach
// the client" for each shape of the channel (promises 4 and 5).
import crypto from 'node:crypto';
import net from 'node:net';
import { Shape, ShapeStream } from '@electric-sql/client';
import WebSocket from 'ws';
import { Node, Postgres, port, sleep, until } from '../lib.mjs';
import { loadPackage, setUpFailed, verdict } from './support.mjs';

const BYTES_A_SECOND = 125000,
  ROW_BYTES = 1200000; // 1 Mbit/s, and a row that takes about 10 s
const { createChannel } = await loadPackage();
const pg = new Postgres(),
  db = await pg.database(
    'app',
    `CREATE TABLE files (id int PRIMARY KEY, data text); CREATE TABLE tasks (id int PRIMARY KEY)`,
  );
const node = new Node('node', pg.url('app'));
if (!(await node.healthy())) setUpFailed('the node is not healthy');

function page(transport) {
  const link = port(),
    url = `http://127.0.0.1:${link}`,
    state = { connections: 0 };
  net
    .createServer(async (client) => {
      state.connections++;
      const server = net.connect(node.port, '127.0.0.1').on('error', () => {});
      client
        .on('error', () => {})
        .on('close', () => server.destroy())
        .pipe(server);
      try {
        for await (const data of server)
          for (let at = 0; at < data.length && !client.destroyed; at += 12500) {
            const part = data.subarray(at, at + 12500);
            client.write(part);
            await sleep((1000 * part.length) / BYTES_A_SECOND);
          }
      } catch {}
      client.end();
    })
    .listen(link, '127.0.0.1');
  const fetchClient = transport && createChannel({ url, transport, WebSocket }).fetchClient;
  const shapes = ['files', 'tasks'].map(
    (table) => new Shape(new ShapeStream({ url: `${url}/v1/shape`, params: { table }, fetchClient })),
  );
  return Object.assign(state, { transport, shapes, has: () => shapes.every((it) => it.currentRows.length === 1) });
}

const pages = [page(undefined), page('websocket'), page('sse')],
  [plain] = pages;
if (!(await until(() => pages.every((it) => it.shapes.every((shape) => shape.isUpToDate)), 20000)))
  setUpFailed('the first syncs did not end');

const began = Date.now();
pages.forEach((it) => (it.connections = 0));
await db.query('INSERT INTO files VALUES (1, $1)', [crypto.randomBytes(ROW_BYTES).toString('base64')]);
await db.query('INSERT INTO tasks VALUES (1)');
if (!(await until(plain.has, 40000))) setUpFailed('the plain streams did not get the rows');
const took = Date.now() - began;
await until(() => pages.every((it) => it.has()), 75000 - took);
const stuck = pages.filter((it) => !it.has()).map((it) => `${it.transport} reconnected ${it.connections} times`);
verdict(
  stuck.length > 0 &&
    `plain streams had both rows after ${took} ms, and channels had neither after 75 s (${stuck.join(', ')}). They must get them too`,
);
