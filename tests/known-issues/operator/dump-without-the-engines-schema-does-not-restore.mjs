// A backup that is made as the manual advises, with --exclude-schema=sharedview, cannot be restored without errors. With
// --single-transaction nothing at all is restored. Nor can a dump of only the application's schema, once a partitioned table is synced.
//
// The dump leaves the engine's functions out, but has what calls them: the event triggers, and each partition's TRUNCATE trigger.
// It also adds the missing table `sharedview.facts` to a publication.
//
// Promise: docs/postgres.md#dumps-and-restores, "`pg_dump` works as usual. A role other than the database's owner may need `--exclude-schema=sharedview`".
// Trigger: the engine has synced the table. Control: the same dumps and restores before it has run.
// Cause: the trigger in `relation_preparations` (crates/postgres/sql/schema.sql) calls a function of ours, unlike the one that records
//   the identity. Event triggers and publications belong to no schema, so the advised flag does not leave them out.
import { BIN, dir } from '../lib.mjs';
import { FULL_PG, broken, follow, nodeOf, postgres, run, started, verdict } from './support.mjs';

const pg = postgres();
let copies = 0;
await pg.database(
  'app',
  `CREATE SCHEMA shop; CREATE TABLE shop.orders (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
  CREATE TABLE shop.orders_1 PARTITION OF shop.orders FOR VALUES FROM (0) TO (100); INSERT INTO shop.orders VALUES (1, 0)`,
);
async function problems() {
  const found = [];
  for (const flag of ['--exclude-schema=sharedview', '--schema=shop']) {
    const name = `copy${copies++}`,
      db = await pg.database(name),
      file = `${dir}/${name}.dump`;
    const dumped = await run(`${FULL_PG}/pg_dump`, ['-Fc', '-f', file, flag, pg.url('app')]);
    if (dumped.code) broken(dumped.err);
    const restored = await run(`${FULL_PG}/pg_restore`, ['--single-transaction', '-d', pg.url(name), file]);
    const rows = await db.one('SELECT count(*) FROM shop.orders').catch(() => 'no');
    if (restored.code || rows !== '1')
      found.push(`the dump with ${flag} restores ${rows} rows (${restored.err.match(/ERROR: +(.*)/)?.[1]})`);
  }
  return found;
}
const control = await problems();
if (control.length) broken(`the control failed: ${control}`);
await follow(await started(nodeOf(BIN, 'engine', pg.url('app'))), { table: 'shop.orders' });
verdict(await problems());
