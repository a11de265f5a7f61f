// `shapes check --against-rls` fails for shapes that equal the policies, if a table's key has a timestamptz, as that of a table
// partitioned by time must, and the database is not in UTC. It reports every row both as leaked and as missing.
// Promise: P86, the check fails "if shapes and policies give that user different rows or columns".
// Control: the same database in UTC.
// Cause: `keys` (crates/sharedview/src/shapes/rls/compare.rs) compares keys as text, which is printed in the role's zone for the
// policies and in UTC for the shapes.
import { AUTH, Postgres, broken, command, file, policy, uuid, verdict } from '../permissions/support.mjs';
const postgres = new Postgres({ timezone: 'UTC' }),
  database = ['--database-url', postgres.url('app')];
const db = await postgres.database(
  'app',
  `${AUTH} CREATE TABLE events (id int, at timestamptz, owner uuid, PRIMARY KEY (id, at));
  INSERT INTO events VALUES (1, now(), '${uuid(1)}'); ${policy('events', 'owner = auth.uid()')}`,
);
const shapes = file('shapes.toml', command('shapes', 'import-rls', ...database).out);
const claims = JSON.stringify({ sub: uuid(1), role: 'authenticated' });
const check = () => command('shapes', 'check', shapes, '--against-rls', '--claims', claims, ...database);

if (check().status !== 0) broken('the check fails in UTC');
await db.query(`ALTER DATABASE app SET timezone = 'Europe/Berlin'`);
const { status, out } = check();
console.log(out);
verdict(status !== 0 && 'the check says that the imported shape differs from its policy');
