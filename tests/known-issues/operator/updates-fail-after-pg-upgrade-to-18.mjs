// After pg_upgrade to Postgres 18, the application cannot update or delete in a table with a generated column that was once synced.
// That lasts until an engine connects. If the engine is upgraded in the same outage, starting it first does not help either, for as
// long as it refuses the new server, as it does while wal_level has its default.
//
// Promise: docs/postgres.md#replica-identity, a table gets its identity back if a publication would make its updates fail.
//   docs/postgres.md#upgrading-postgres warns of the first half only.
// Trigger: the table was synced on the old server. Control: the same table, never synced, in the same database.
// Cause: REPLICA IDENTITY FULL stays on a table in a publication that lacks `publish_generated_columns`, which older servers cannot
//   store. `PostgresSource::prepare` (crates/postgres/src/source.rs) repairs that before a refusal only if the schema is `Current`.
import { execFileSync } from 'node:child_process';
import fs from 'node:fs';
import { BIN, dir, port, until } from '../lib.mjs';
import { FULL_PG, OLD_PG, broken, failure, nodeOf, postgres, started, verdict } from './support.mjs';

const TABLES = ['orders', 'control']
  .map(
    (t) =>
      `CREATE TABLE ${t} (id int PRIMARY KEY, n int, total int GENERATED ALWAYS AS (n * 2) STORED); INSERT INTO ${t} VALUES (1, 0)`,
  )
  .join(';');
const fresh = postgres({ wal_level: 'replica' }),
  old = postgres({}, null, OLD_PG);
for (const [name, binary] of Object.entries({ app: BIN })) {
  const db = await old.database(name, TABLES),
    node = await started(nodeOf(binary, name, old.url(name)));
  // To refuse the table is right too.
  if (
    !(await until(
      async () => [200, 400].includes((await node.shape({ table: 'orders', columns: 'id,n' })).status),
      20000,
    ))
  )
    broken(`no first sync: ${node.tail(3)}`);
  await node.kill('SIGTERM');
  if (await failure(db, 'UPDATE orders SET n = 1')) broken('updates fail on the old server');
  if (!(await until(() => db.query('SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots'), 10000)))
    broken('the slot cannot be dropped');
  await db.end();
}
old.stop('fast');
fresh.stop('fast');
fresh.run('pg_checksums', '--disable');
fs.chmodSync(dir, 0o777);
const [command, ...rest] = [
  ...old.as,
  `${FULL_PG}/pg_upgrade`,
  '-b',
  OLD_PG,
  '-B',
  FULL_PG,
  '-d',
  old.data,
  '-D',
  fresh.data,
  '-U',
  'admin',
  '-p',
  port(),
  '-P',
  port(),
  '--no-sync',
];
execFileSync(command, rest.map(String), { cwd: dir, stdio: 'pipe' });
fresh.start();

const db = await fresh.connect('app'),
  control = await failure(db, 'UPDATE control SET n = 2');
if (control) broken(`the control failed: ${control}`);
const error = await failure(db, 'UPDATE orders SET n = 2'),
  problems = [error && `before an engine connects, the application's UPDATE fails: ${error}`];
verdict(problems);
