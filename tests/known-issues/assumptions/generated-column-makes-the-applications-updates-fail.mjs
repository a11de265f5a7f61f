// On Postgres 18, adding a generated column to a synced table makes the application's updates and deletes fail, if the engine
// runs as the tables' owner. A migration that goes on to update the table can never commit. After one that does not, they fail
// for a moment, or for as long as the engine is down.
//
// A generated column is virtual by default from 18. No publication can publish it, and REPLICA IDENTITY FULL then forbids updates.
//
// Promise: docs/postgres.md says that the tables' owner works too, at the price that "some migrations cause more refetches", and
//   that a table gets its identity back before its updates would fail. The known issues except only a newly attached partition.
// Trigger: ADD COLUMN ... GENERATED ALWAYS AS (...) on a synced table. Control: the same on a table that is not synced.
// Cause: without event triggers only the monitor calls `keep_writable` (crates/postgres/sql/identity.sql), after the commit.
import { Postgres, sleep } from '../lib.mjs';
import { broken, engine, failure, follow, verdict } from '../common.mjs';

const pg = new Postgres(),
  tables = ['control', 'orders', 'invoices'];
const admin = await pg.database(
  'app',
  `CREATE ROLE app LOGIN REPLICATION; GRANT CREATE ON DATABASE app TO app; GRANT ALL ON SCHEMA public TO app`,
);
if (Number(await admin.one('SHOW server_version_num')) < 180000) broken('it needs Postgres 18');
const db = await pg.connect('app', 'app');
for (const table of tables)
  await db.query(`CREATE TABLE ${table} (id int PRIMARY KEY, cents int); INSERT INTO ${table} VALUES (1, 100)`);
const node = await engine(pg.url('app', 'app'));
for (const table of tables.slice(1)) await follow(node, { table });

const add = (table) => `ALTER TABLE ${table} ADD dollars int GENERATED ALWAYS AS (cents / 100)`,
  update = (table) => `UPDATE ${table} SET cents = cents + 1`;
if (await failure(db, `${add('control')}; ${update('control')}`)) broken('the control failed');
const inMigration = await failure(db, `${add('orders')}; ${update('orders')}`);
await node.kill('SIGTERM');
await db.query(add('invoices'));
await sleep(5000);
const whileDown = await failure(db, update('invoices'));
verdict([
  inMigration && `a migration failed with: ${inMigration}`,
  whileDown && `with the engine stopped, an update 5 s after the migration failed with: ${whileDown}`,
]);
