// When a client hangs up, its request gives back its slot, its turn and its share of --first-sync-bytes, but the engine
// goes on with the read. A user who asks and hangs up in a loop therefore queues any number of reads, each with a page
// in memory, and other users' first syncs wait behind them. That breaks "these limits stop one user from taking over a
// node", and "no one user can use up a node's memory" (SECURITY.md).
import net from 'node:net';
import { Postgres, sleep } from '../lib.mjs';
import { Engine, setUpFailed, token, verdict } from './support.mjs';

const REQUESTS = 5000,
  ALLOWED_MIB = 512; // twice the default --first-sync-bytes
const pg = new Postgres();
await pg.database(
  'app',
  `CREATE TABLE notes (id int PRIMARY KEY, owner int, body text); CREATE INDEX ON notes (owner);
  INSERT INTO notes SELECT g, 7, repeat(md5(g::text), 6) FROM generate_series(1, 100000) g; INSERT INTO notes VALUES (0, 8, 'x'); ANALYZE`,
);

async function run(name, hangsUp) {
  const node = await new Engine(
    name,
    pg.url('app'),
    `[shapes.mine]\ntable = "notes"\nwhere = "owner = $1"\nparams = [{ claim = "sub" }]\n`,
    ['--name', name],
  ).ready();
  for (const user of [7, 8]) await node.sync('/v1/shapes/mine', { bearer: token(user) });
  const before = node.memory(),
    request = `GET /v1/shapes/mine?offset=-1&subset__where=${encodeURIComponent(`body LIKE '%zz%'`)} HTTP/1.1\r\nhost: x\r\nauthorization: Bearer ${token(7)}\r\n\r\n`;
  const send = () => {
    const socket = net
      .connect(node.port, '127.0.0.1')
      .on('error', () => {})
      .resume();
    socket.write(request);
    return socket;
  };
  // User 7 never has more than 90 requests open, where 100 are allowed.
  if (hangsUp)
    await Promise.all(
      Array.from({ length: 25 }, async () => {
        for (let i = 0; i < REQUESTS / 25; i++) {
          const socket = send();
          await sleep(20);
          socket.resetAndDestroy();
        }
      }),
    );
  else {
    Array.from({ length: 90 }, send);
    await sleep(1000);
  }
  const began = Date.now(),
    status = await node.get('/v1/shapes/mine', { bearer: token(8), offset: '-1', ms: 20000 }).then(
      (r) => r.status,
      () => 'no answer',
    ),
    took = Date.now() - began;
  await sleep(hangsUp ? 15000 : 3000);
  const mib = node.memory('VmHWM') - before;
  await node.kill();
  console.log(`${name}: the node grew by ${mib} MiB, and user 8's first sync of one row got ${status} in ${took} ms`);
  return { mib, status, took };
}

const control = await run('waiting', false);
if (control.status !== 200 || control.mib > ALLOWED_MIB)
  setUpFailed('the control, in which the user waits for the answers, failed');
const { mib, status, took } = await run('hanging_up', true);
verdict(
  (!(mib <= ALLOWED_MIB) || status !== 200) &&
    `after one user had abandoned ${REQUESTS} requests, the node grew by ${mib} MiB, and another user's first sync got ${status} in ${took} ms. With the user waiting it was ${control.mib} MiB and ${control.took} ms`,
);
