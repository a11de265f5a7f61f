// Each table that was ever synced leaves a role in Postgres for good, with USAGE on its schema, and BYPASSRLS if it had policies. It also
// leaves a temporary function and its plans in each of the engine's sessions that read it, about 150 kB, until that session ends.
// An application that makes and drops tables, as for imports or tenants, so grows `pg_authid` and the sessions' memory without bound.
// Promises: "Each synced table gets ... a reader role" is all that the engine says it adds (docs/postgres.md), and "Every queue, cache
// and history has a bound" (docs/guarantees.md).
// Trigger: 100 tables are created, synced and dropped, and twice --retention passes.
// Control: as many tables are created and dropped without being synced.
// Cause: `prepare_reader` in crates/postgres/sql/reads.sql makes the role, and only uninstall.sql drops one. Nothing takes an entry out of
// `Connection::temporary_functions` (crates/postgres/src/client/mod.rs) when its table goes.
import { Postgres, until } from '../lib.mjs';
import { broken, engine, verdict } from '../common.mjs';

const TABLES = 100,
  SPARE = 10;
const postgres = new Postgres(),
  db = await postgres.database('app', 'CREATE TABLE kept (id int PRIMARY KEY)');
const node = await engine(postgres.url('app'), ['--retention', '20s', '--replay-age', '20s', '--linger', '1s']);
const count = async () => ({
  roles: Number(await db.one(`SELECT count(*) FROM pg_roles WHERE starts_with(rolname, 'sharedview')`)),
  functions: Number(
    await db.one(`SELECT count(*) FROM pg_proc WHERE starts_with(pronamespace::regnamespace::text, 'pg_temp')`),
  ),
});
async function churn(prefix, isSynced) {
  for (let i = 0; i < TABLES; i++) {
    await db.query(`CREATE TABLE ${prefix}${i} (id int PRIMARY KEY); INSERT INTO ${prefix}${i} VALUES (1)`);
    const { status, text } = await node.shape({ table: isSynced ? prefix + i : 'kept' });
    if (status !== 200) broken(`${status} ${text}`);
    await db.query(`DROP TABLE ${prefix}${i}`);
  }
  return until(async () => Object.values(await count()).every((n) => n <= SPARE), 45000, 1000);
}
if (!(await churn('unsynced', false))) broken(`the control left ${JSON.stringify(await count())}`);
const isClean = await churn('import', true),
  { roles, functions } = await count();
verdict(
  !isClean &&
    `45 s after ${TABLES} synced tables were dropped, with --retention 20s, the engine still has ${roles} roles and ${functions} temporary functions in a database of one table`,
);
