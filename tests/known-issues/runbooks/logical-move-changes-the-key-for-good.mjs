// After a move by logical replication, or a restore of the schema and then the data, a table with no primary key has another
// unique index as its key. Every shape that leaves that column out gets a 400 for good, and the advice is to reveal it.
//
// Promise: D70, "Dumps, restores ... cause no wrong answer, needless refetch or lasting stall", and P69.
// Trigger: unique `id` and unique `api_token`, and `pg_dump --schema-only`, which makes the indexes in the order of their names.
// Control: the same move by one full dump.
// Cause: `skip_row` (crates/postgres/sql/repair.sql) drops the rows of `key_choices` that a subscription or a dump of data brings.
import { BIN, FULL_PG, broken, nodeOf, postgres, psql, run, started, until, verdict } from './support.mjs';

const [from, to] = [postgres(), postgres()];
const db = await from.database(
  'app',
  `CREATE TABLE users (id int NOT NULL UNIQUE, api_token text NOT NULL UNIQUE, name text); INSERT INTO users VALUES (1, 'secret', 'ann')`,
);
async function refusal(server, database) {
  const node = await started(nodeOf(BIN, database, server.url(database))),
    { status, text } = await node.shape({ table: 'users', columns: 'id,name' });
  await node.kill('SIGTERM');
  return status !== 200 && `${status} ${text.trim()}`;
}
if (await refusal(from, 'app')) broken('the shape is refused before the move');

async function move(name, fill) {
  const copy = await to.database(name);
  await fill(
    async (...flags) =>
      psql(to.url(name), (await run(`${FULL_PG}/pg_dump`, [...flags, '--no-privileges', from.url('app')])).out),
    copy,
  );
  if ((await copy.one('SELECT count(*) FROM users')) !== '1') broken(`${name} has no rows`);
  const problem = await refusal(to, name);
  return problem && `after the move by ${name}, the shape gets a ${problem}`;
}
const control = await move('one_dump', (restore) => restore());
if (control) broken(control);
verdict([
  await move('two_dumps', async (restore) => {
    await restore('--schema-only');
    await restore('--data-only');
  }),
  await move('subscription', async (restore, copy) => {
    await restore('--schema-only');
    await db.query('CREATE PUBLICATION move FOR ALL TABLES');
    await copy.query(`CREATE SUBSCRIPTION move CONNECTION '${from.url('app')}' PUBLICATION move`);
    await until(
      async () => (await copy.one(`SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel`)) === 't',
      60000,
    );
    await copy.query('DROP SUBSCRIPTION move');
  }),
]);
