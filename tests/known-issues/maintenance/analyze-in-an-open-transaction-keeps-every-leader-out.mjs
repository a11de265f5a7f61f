// While a transaction that has run a bare ANALYZE is open, no ingest node can take over, so after any restart every client stalls.
//
// Migrations and imports often run `ANALYZE;` and then go on in the same transaction. That keeps SHARE UPDATE EXCLUSIVE on every table,
// the engine's too. The lock stops no reader or writer, and a running leader does not mind it. A new one can never start.
//
// Promise: D43 (a restart by SIGTERM costs at most 2 s), D45, D42, B4.
// Trigger: `ANALYZE` with no table. Control: ANALYZE of all the application's tables by name, in a transaction that is as long.
// Cause: `begin_checks` in crates/postgres/sql/catalog_check.sql locks `lives` in SHARE ROW EXCLUSIVE mode, and `restart_record` in
//   incarnations.sql in SHARE mode. Both conflict with ANALYZE's lock.
import { Postgres } from '../lib.mjs';
import { agrees, broken, engine, follow, verdict } from '../common.mjs';

const pg = new Postgres(),
  db = await pg.database('app', 'CREATE TABLE tasks (id serial PRIMARY KEY); CREATE TABLE imported (id int)');
const node = await engine(pg.url('app'), ['--drain-notice', '0s']),
  client = await follow(node, { table: 'tasks' }),
  job = await pg.connect('app');
async function trial(analyze) {
  await job.query(`BEGIN; INSERT INTO imported VALUES (1); ${analyze}`);
  await db.query('INSERT INTO tasks DEFAULT VALUES');
  if (!(await agrees(db, client))) broken('no change arrived before the restart');
  await node.kill('SIGTERM');
  node.start();
  await db.query('INSERT INTO tasks DEFAULT VALUES');
  const problem =
    !(await agrees(db, client, 30000)) &&
    `no change arrived in the 30 s after a restart, and health says ${(await node.get('/v1/health')).text.slice(0, 160)}`;
  await job.query('COMMIT');
  if (!(await agrees(db, client, 30000))) broken('it did not recover at the commit');
  return problem;
}
const control = await trial('ANALYZE tasks, imported');
if (control) broken(`the control failed: ${control}`);
verdict(await trial('ANALYZE'));
