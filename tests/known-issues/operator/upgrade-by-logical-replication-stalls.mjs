// A database that the engine syncs cannot be upgraded to Postgres 18 by logical replication, if a synced table has a generated column.
// The subscription stops at the first update of that table, for all tables, and the old server retains WAL for it.
//
// The schema is copied with `pg_dump --schema-only`, which brings along the engine's publication and REPLICA IDENTITY FULL. On 18 those
// forbid updates of the table, also by the apply worker. The manual's remedy, to start the engine first, does not apply: the engine
// serves from the old server until the new one has caught up. A staging copy on 18 that has no engine is unwritable in the same way.
//
// Promise: docs/postgres.md, "`pg_dump` works as usual", and a table gets its identity back if a publication would make its updates fail.
// Trigger: the table has been synced. Control: the same move, with an engine that has synced only the other table.
// Cause: `repair_publication` (crates/postgres/sql/publications.sql) runs only when an engine connects, and `why_unsupported`
//   (schema.sql) accepts such a table before 18.
import fs from 'node:fs';
import { BIN, until } from '../lib.mjs';
import { FULL_PG, OLD_PG, broken, nodeOf, postgres, psql, run, started, verdict } from './support.mjs';

const old = postgres({}, null, OLD_PG),
  fresh = postgres();
async function move(name, synced) {
  const from = await old.database(
      name,
      `CREATE TABLE orders (id int PRIMARY KEY, n int, total int GENERATED ALWAYS AS (n * 2) STORED);
    CREATE TABLE notes (id int PRIMARY KEY, n int); INSERT INTO orders VALUES (1, 0); INSERT INTO notes VALUES (1, 0)`,
    ),
    to = await fresh.database(name);
  const node = await started(nodeOf(BIN, name, old.url(name)));
  // To refuse the table is right too.
  if (
    !(await until(
      async () => [200, 400].includes((await node.shape({ table: synced, columns: 'id,n' })).status),
      20000,
    ))
  )
    broken(`no first sync: ${node.tail(3)}`);
  const copied = await psql(
    fresh.url(name),
    (await run(`${FULL_PG}/pg_dump`, ['--schema-only', '--no-privileges', old.url(name)])).out,
    '-v',
    'ON_ERROR_STOP=1',
  );
  if (copied.code) broken(copied.err);
  await from.query('CREATE PUBLICATION move FOR TABLES IN SCHEMA public');
  await to.query(`CREATE SUBSCRIPTION ${name} CONNECTION '${old.url(name)}' PUBLICATION move`);
  if (
    !(await until(
      async () => (await to.one(`SELECT count(*) FROM pg_subscription_rel WHERE srsubstate = 'r'`)) === '2',
      30000,
    ))
  )
    broken('the tables were not copied');
  await from.query('UPDATE orders SET n = 1');
  await from.query('UPDATE notes SET n = 1');
  return (
    !(await until(async () => (await to.one('SELECT n FROM notes')) === '1', 20000)) &&
    `the subscription has applied nothing for 20 s: ${fs
      .readFileSync(fresh.log, 'utf8')
      .match(/ERROR: +(.*)\n.*DETAIL: +(.*)/)
      ?.slice(1)
      .join(', ')}`
  );
}
const control = await move('control', 'notes');
if (control) broken(`the control failed: ${control}`);
verdict(await move('app', 'orders'));
