// Clustering a hundred synced tables on their primary keys stops every client's changes for many seconds, and the node fails
// its health check. The tables are empty, and the commands take under a second.
//
// Promise: B4, and D42, "storms of migrations, vacuums ... leave the limit at 2 s".
// Trigger: a first `CLUSTER ... USING` of each table, in a database with some thousand indexes. `SET WITHOUT CLUSTER` does it too.
// Control: the same commands on another index of each table.
// Cause: `find_unenforced_keys` (crates/postgres/sql/keys.sql) calls `has_hidden_index_version` for each table whose index has other
//   flags, and each call probes every place in every page of pg_index, while the stream waits for the check.
import { BIN, broken, follow, held, nodeOf, postgres, sleep, started, until, verdict } from './support.mjs';

const SYNCED = 100,
  OTHERS = 1100,
  server = postgres();
const db = await server.database(
  'app',
  'CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0)',
);
for (let it = 0; it < SYNCED + OTHERS; it++)
  await db.query(`CREATE TABLE t${it} (id int PRIMARY KEY, name text UNIQUE, code int UNIQUE)`);
await db.query('ANALYZE');
const node = await started(nodeOf(BIN, 'engine', server.url('app'))),
  client = await follow(node, { table: 'counter' });
for (let it = 0; it < SYNCED; it++)
  if (!(await until(async () => (await node.shape({ table: `t${it}` })).status === 200, 30000)))
    broken(`t${it} is not served`);
await sleep(3000);

// How long the slowest change to another table takes, while the tables are clustered and just afterwards.
async function delay(index) {
  const writer = await server.connect('app');
  let slowest = 0,
    end = Infinity;
  const clustering = (async () => {
    for (let it = 0; it < SYNCED; it++) await db.query(`CLUSTER t${it} USING t${it}_${index}`);
    end = Date.now() + 2000;
  })();
  while (Date.now() < end) {
    const n = await writer.one('UPDATE counter SET n = n + 1 RETURNING n'),
      at = Date.now();
    await until(() => held(client).includes(`"n":"${n}"`), 90000, 10);
    slowest = Math.max(slowest, Date.now() - at);
  }
  await clustering;
  return slowest;
}
const control = await delay('code_key');
if (control > 2000) broken(`the control is ${control} ms late`);
const slowest = await delay('pkey');
verdict(slowest > 2000 && `a change to another table took ${slowest} ms, and ${control} ms in the control`);
