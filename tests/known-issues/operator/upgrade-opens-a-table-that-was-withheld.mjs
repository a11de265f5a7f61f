// Upgrading the engine as documented makes it serve a table that the operator had withheld from it.
//
// docs/postgres.md has the operator delete the doctor's lines "for tables that must never be synced". Step 1 of an upgrade is to run
// the new doctor "and then the SQL that it prints". That has those lines again, after thousands of others, and neither that step nor the
// changelog says so. Whoever may name a table, such as a client of a proxy that passes the name on, then reads it.
//
// Promise: docs/postgres.md, such a table is never synced; docs/operations.md#upgrading.
// Trigger: the upgrade's SQL is run as it is printed. Control: the same upgrade with the lines deleted again.
// Cause: `doctor` (crates/postgres/src/doctor.rs) prints the grants and admissions of `unfit_tables::examine` as statements on every run,
//   and nothing records that a table was left out on purpose.
// One build plays both releases.
import { BIN, until } from '../lib.mjs';
import { broken, doctor, follow, nodeOf, postgres, psql, started, verdict } from './support.mjs';

const pg = postgres();
await (await pg.connect()).query('CREATE ROLE sync LOGIN');
const withheld = (sql) =>
  sql
    .split('\n')
    .filter((line) => !line.includes('salaries'))
    .join('\n');
async function upgrade(name, edit) {
  const url = pg.url(name, 'sync');
  await pg.database(
    name,
    'CREATE TABLE tasks (id int PRIMARY KEY); CREATE TABLE salaries (id int PRIMARY KEY, amount int); INSERT INTO salaries VALUES (1, 98765)',
  );
  const apply = async (sql) => {
    const ran = await psql(pg.url(name), sql, '-v', 'ON_ERROR_STOP=1');
    if (ran.code) broken(ran.err);
  };
  const isServed = async (node) => {
    (await follow(node, { table: 'tasks' })).stop();
    let answer;
    await until(async () => (answer = await node.shape({ table: 'salaries' })).status !== 503, 10000);
    await node.kill('SIGTERM');
    return answer.text.includes('98765');
  };
  await apply(withheld((await doctor(url)).out));
  const old = await started(nodeOf(BIN, name, url));
  if (await isServed(old)) broken('the table was served before the upgrade');
  const printed = (await doctor(url)).out;
  await apply(edit(printed));
  return (
    (await isServed(await started(nodeOf(BIN, name, url, [], old.place)))) &&
    `the withheld table is served after the upgrade; its grant was on line ${printed.split('\n').findIndex((line) => /GRANT.*salaries/.test(line)) + 1} of the SQL`
  );
}
const control = await upgrade('control', withheld);
if (control) broken(`the control failed: ${control}`);
verdict(await upgrade('app', (sql) => sql));
