// In a cluster, a row of over 512 MiB is inserted and deleted again. A live client that does not even select the wide
// column then waits over a minute for an answer, and gets a 503 to every request until --retention (a day) has passed.
// A refetch would cure it, but it gets none. limits.md documents the 503, but promise 3 allows only the missed changes
// or an explicit refetch. It needs about 8 GB of memory.
import { Node, Postgres, nats, port, sleep } from '../lib.mjs';
import { BEAT, agrees, broken, follow, held, verdict } from './common.mjs';

const postgres = new Postgres(),
  db = await postgres.database('app', `${BEAT} CREATE TABLE file (id int PRIMARY KEY, n int, body text)`);
const bus = nats(1);
await sleep(1000);
const [, , serve] = ['ingest', 'store', 'serve'].map(
  (role) =>
    new Node(role, role === 'ingest' && postgres.url('app'), [
      '--nats',
      bus.url,
      '--peer-secret',
      'x'.repeat(20),
      '--roles',
      role,
      ...(role === 'serve' ? [] : ['--peer-listen', `127.0.0.1:${port()}`]),
    ]),
);
if (!(await serve.healthy())) broken('the cluster did not start');
const control = await follow(serve, { table: 'beat' }),
  client = await follow(serve, { table: 'file', columns: 'id,n' });

await db.query(`INSERT INTO file VALUES (1, 0, repeat('x', 540000000))`);
await db.query(`DELETE FROM file; INSERT INTO file VALUES (2, 0, 'small'); UPDATE beat SET n = 1`);
if (!(await agrees(db, control, 90000))) broken('the client of another table did not get past the two transactions');
if (await agrees(db, client, 60000)) verdict();
const newcomer = await serve.shape(client.query);
verdict(
  `60 s after other clients had moved on, and with the row gone, the client has ${held(client)} and the statuses ${JSON.stringify(client.statuses)}. A new client gets a ${newcomer.status}`,
);
