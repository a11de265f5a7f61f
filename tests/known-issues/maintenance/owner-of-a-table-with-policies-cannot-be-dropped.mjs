// The former owner of a synced table with row-level security cannot be dropped, since it owns a function in one of the engine's sessions.
//
// Promise: P73 (the engine adds only the listed objects), D55 in spirit. REASSIGN OWNED or a restart of the engine gets round it.
// Trigger: the table has row-level security. Control: it has none.
// Cause: `isolate_reads` in crates/postgres/sql/reads.sql gives a temporary function to the table's owner, and the pool keeps it for good.
import { Postgres, until } from '../lib.mjs';
import { broken, engine, failure, follow, verdict } from '../common.mjs';

const pg = new Postgres(),
  db = await pg.database('app', 'CREATE ROLE successor'),
  node = await engine(pg.url('app'));
async function trial(name, security) {
  await db.query(
    `CREATE ROLE ${name}; CREATE TABLE ${name} (id int PRIMARY KEY); ALTER TABLE ${name} OWNER TO ${name}, ${security} ROW LEVEL SECURITY`,
  );
  await follow(node, { table: name });
  await db.query(`ALTER TABLE ${name} OWNER TO successor`);
  let error;
  await until(async () => !(error = await failure(db, `DROP ROLE ${name}`)), 20000, 1000);
  return error && `20 s after its only table was given away: ${error}`;
}
const control = await trial('control', 'DISABLE');
if (control) broken(`the control failed: ${control}`);
verdict(await trial('app', 'ENABLE'));
