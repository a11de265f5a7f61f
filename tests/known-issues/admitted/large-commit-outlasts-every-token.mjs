// A transaction arrives in one response, and a response is cut 5 s after its token expires. On a slow link, a large transaction is therefore
// cut and begun again for ever. Electric's client never gets it, or any later change. Ours, which renews its token on a WebSocket, does.
// Here tokens last 5 s, and the link carries 500 kB/s.
//
// Promise: "A transaction of any size arrives whole", and a client "gets exactly what it missed, or an explicit refetch" (docs/guarantees.md).
// Trigger: the transaction takes longer to download than a token lives.
// Control: the same client and link, with tokens of an hour.
// Cause: the response ends at its token's deadline, and no offset lies within a transaction (journal/second-reading.md, "Left alone").
import net from 'node:net';
import { ShapeStream } from '@electric-sql/client';
import { application, broken, need, port, shape, sleep, token, until, verdict } from './support.mjs';
const { db, node, connect } = await application(
  `CREATE TABLE files (id int PRIMARY KEY, owner text, body text); INSERT INTO files VALUES (0, 'ann', '')`,
  shape('files', 'owner = $1'),
);
const ROWS = 6000,
  RATE = 500e3;
function slowLink() {
  const p = port(),
    link = { url: `http://127.0.0.1:${p}`, bytes: 0 };
  net
    .createServer((near) => {
      const far = net.connect(node.port, '127.0.0.1');
      near
        .on('error', () => {})
        .on('close', () => far.destroy())
        .pipe(far);
      far
        .on('data', async (bytes) => {
          far.pause();
          near.write(bytes);
          link.bytes += bytes.length;
          await sleep((1000 * bytes.length) / RATE);
          far.resume();
        })
        .on('error', () => near.destroyed || near.resetAndDestroy())
        .on('end', () => near.end());
    })
    .listen(p, '127.0.0.1');
  return link;
}
function electric(lifetime) {
  const link = slowLink(),
    keys = new Set();
  let count = 0;
  new ShapeStream({
    url: `${link.url}/v1/shapes/files`,
    headers: { authorization: () => `Bearer ${token('ann', lifetime)}` },
    onError: () => ({}),
  }).subscribe((messages) => {
    for (const { key, headers } of messages)
      key ? keys.add(key) : headers.control === 'must-refetch' ? keys.clear() : (count = keys.size);
  });
  return { link, count: () => count };
}
function ours(lifetime) {
  const link = slowLink(),
    query = connect(() => token('ann', lifetime), { url: link.url }).query('files');
  return { link, count: () => query.rows.length };
}
const controls = [electric(3600), ours(3600)],
  clients = { "Electric's client": electric(5), 'our client': ours(5) },
  hasAll = (it) => it.count() === ROWS + 1;
await need('no first sync', () => [...controls, ...Object.values(clients)].every((it) => it.count() === 1));
await db.query(
  `INSERT INTO files SELECT n, 'ann', (SELECT string_agg(encode(sha512((n || ' ' || k)::bytea), 'base64'), '') FROM generate_series(1, 45) k) FROM generate_series(1, ${ROWS}) n`,
);
const began = Date.now();
if (!(await until(() => controls.every(hasAll), 80000))) broken('the controls did not get the transaction');
const took = Math.round((Date.now() - began) / 1000);
await until(() => Object.values(clients).every(hasAll), 150000 - took * 1000);
verdict(
  Object.entries(clients).map(
    ([name, it]) =>
      !hasAll(it) &&
      `${name} has downloaded ${Math.round(it.link.bytes / 1e6)} MB in 150 s, and has ${it.count()} of ${ROWS + 1} rows. With long tokens it takes ${Math.round(controls[0].link.bytes / 1e6)} MB and ${took} s`,
  ),
);
