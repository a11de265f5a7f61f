// For a partitioned table, `sharedview explain` suggests CREATE INDEX CONCURRENTLY, which Postgres refuses there.
//
// Promise: P98. Trigger: the table is partitioned. Control: it is not.
// Cause: crates/query/src/explain.rs, lines 72 and 78, has one form of statement for every table.
import { BIN, Postgres } from '../lib.mjs';
import { broken, failure, run, verdict } from '../operator/support.mjs';

const pg = new Postgres(),
  db = await pg.database(
    'app',
    `CREATE TABLE plain (id int PRIMARY KEY, project int);
  CREATE TABLE parted (id int PRIMARY KEY, project int) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF parted DEFAULT`,
  );
async function trial(table) {
  const { out, err } = await run(BIN, [
    'explain',
    '--database-url',
    pg.url('app'),
    '--table',
    table,
    '--where',
    'project = 1',
  ]);
  for (const statement of out.match(/(CREATE|ALTER) INDEX .*;/g) ?? broken(`no index is suggested: ${out}${err}`)) {
    const error = await failure(db, statement);
    if (error) return `${statement} gives: ${error}`;
  }
}
const control = await trial('plain');
if (control) broken(`the control failed: ${control}`);
verdict(await trial('parted'));
