// `uninstall` fails with "out of shared memory" once the engine has synced 8,000 partitions in all, on a Postgres with the default
// size of lock table. The schema, the publication, every trigger and REPLICA IDENTITY FULL stay, and it prints no fix.
//
// Promise: docs/guarantees.md, "`uninstall` removes what the engine made". No limit on partitions is stated, and each table syncs well.
// Trigger: 16 synced tables of 500 partitions. Control: the same database, with one of them synced.
// Cause: crates/postgres/sql/drop_schema.sql locks every partition and drops all their triggers in one transaction, though they were
//   made one at a time. The doctor's script for a new installation begins with the same file.
import { BIN, until } from '../lib.mjs';
import { broken, nodeOf, postgres, run, started, verdict } from './support.mjs';

const TABLES = 16,
  PARTITIONS = 500,
  times = (count, f) => Array.from({ length: count }, (_, i) => f(i));
const pg = postgres({
    max_connections: 100,
    max_prepared_transactions: 0,
    max_wal_senders: 10,
    max_replication_slots: 10,
    shared_buffers: '128MB',
  }),
  db = await pg.database('app');
for (let t = 0; t < TABLES; t++)
  await db.query(
    `CREATE TABLE t${t} (id int PRIMARY KEY) PARTITION BY LIST (id);` +
      times(PARTITIONS, (p) => `CREATE TABLE t${t}_${p} PARTITION OF t${t} FOR VALUES IN (${p})`).join(';'),
  );

async function syncAndUninstall(tables) {
  const node = await started(nodeOf(BIN, `engine${tables}`, pg.url('app')));
  const synced = await Promise.all(
    times(tables, (t) => until(async () => (await node.shape({ table: `t${t}` })).status === 200, 240000)),
  );
  if (synced.includes(false)) broken(`a table was not synced: ${node.tail(3)}`);
  await node.kill('SIGTERM');
  await until(async () => (await db.one('SELECT count(*) FROM pg_replication_slots WHERE active')) === '0', 20000);
  const said = await run(BIN, ['uninstall', '--database-url', pg.url('app')]);
  const triggers = await db.one(`SELECT count(*) FROM pg_trigger WHERE tgname LIKE 'sharedview%'`);
  return (
    (said.code !== 0 || triggers !== '0') && `uninstall says "${said.err.trim()}", and leaves ${triggers} triggers`
  );
}
const control = await syncAndUninstall(1);
if (control) broken(`the control failed: ${control}`);
verdict(await syncAndUninstall(TABLES));
