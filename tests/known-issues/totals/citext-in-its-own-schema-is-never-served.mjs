// If `citext` is installed in a schema of its own, as Supabase installs every extension, `email = $1` gets a 503 for ever once the
// table has the index that `sharedview explain` asks for. The engine's role is a superuser, and health stays 200.
//
// Promises: a filter can compare `citext` for equality, and a query gives Postgres's answer or a 400 (docs/queries.md). "To make a
// filter cheaper, create the index … with no refetch and no break in any stream". "A superuser needs no preparation" (docs/postgres.md).
// Trigger: CREATE EXTENSION citext SCHEMA extensions. Control: the same in `public`.
// Cause: `KeyPart::operand` (crates/postgres/src/read_sql.rs) casts a key column that is not built in to its type, by name. The read
// runs as the table's reader role, to which `reader_preparations` (crates/postgres/sql/reads.sql) grants USAGE only on the schemas of
// the table and of its enums. Before citext could be filtered, enums were the only such keys.
import { Postgres, sleep, until } from '../lib.mjs';
import { broken, engine, verdict } from '../common.mjs';

const postgres = new Postgres();

async function run(name, schema) {
  const db = await postgres.database(
    name,
    `CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA ${schema};
    CREATE TABLE invitations (id int PRIMARY KEY, email ${schema}.citext NOT NULL);
    INSERT INTO invitations SELECT n, 'User' || n || '@example.com' FROM generate_series(1, 5000) n; ANALYZE`,
  );
  const node = await engine(postgres.url(name), ['--statistics-interval', '1s'], name);
  let last;
  const isServed = (user) =>
    until(
      async () => {
        last = await node.shape({ table: 'invitations', where: 'email = $1', 'params[1]': `user${user}@example.com` });
        return last.status === 200 && last.text.includes(`User${user}@example.com`);
      },
      20000,
      500,
    );
  if (!(await isServed(1))) broken(`${schema}: no answer even without the index: ${last.status} ${last.text}`);
  await db.query('CREATE INDEX ON invitations (lower(email)); ANALYZE');
  await sleep(4000);
  const problem =
    !(await isServed(2)) &&
    `after CREATE INDEX, email = $1 gets ${last.status} ${last.text} for 20 s, with health ${(await node.get('/v1/health')).status}. ` +
      `The log says: ${node.tail(50).match(/permission denied.*/)?.[0]}`;
  await node.kill();
  return problem;
}

const control = await run('control', 'public');
if (control) broken(`the control failed: ${control}`);
verdict(await run('app', 'extensions'));
