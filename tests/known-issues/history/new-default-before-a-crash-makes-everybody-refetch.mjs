// With --poll-catalog, a harmless command on one table and then a crash of Postgres make the clients of every table refetch.
// Promises: a default makes nobody refetch, and "A restart or crash of Postgres causes no refetch" (postgres.md). The event triggers are installed.
// Trigger: while the engine is down, a column of the unique index that is a table's key gets a default, and Postgres crashes.
// Controls: the crash alone, and the command alone. Neither disturbs the client of another table.
// Cause: `key_index` in crates/postgres/sql/schema.sql has the columns' xmin in its version, so the table is in doubt. A crash resets the unlogged
// sequence `cleared`, and `place_departures` in doubts.sql then ends the whole history, although only that table is concerned.
import { Postgres, sleep } from '../lib.mjs';
import { agrees, broken, engine, follow, refetches, verdict } from '../common.mjs';

const pg = new Postgres({ shared_buffers: '32MB' });
let db = await pg.database(
  'app',
  `CREATE TABLE members (usr int NOT NULL, team int NOT NULL); CREATE UNIQUE INDEX ON members (usr, team);
  CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0)`,
);
const node = await engine(pg.url('app'), ['--poll-catalog']),
  bystander = await follow(node, { table: 'counters' }),
  member = await follow(node, { table: 'members' });
async function outage(command, crashes) {
  await sleep(2000);
  await node.kill();
  await db.query(command);
  await db.query('UPDATE counters SET n = n + 1');
  if (crashes) {
    pg.stop('immediate');
    pg.start();
    db = await pg.connect('app');
  }
  node.start();
  await node.healthy();
  await sleep(1000);
  await db.query('UPDATE counters SET n = n + 1; INSERT INTO members SELECT n, n FROM counters');
  for (const client of [bystander, member])
    if (!(await agrees(db, client, 30000))) verdict(`${client.query.table} did not recover`);
  return refetches(bystander);
}
if (
  (await outage('SELECT', true)).length ||
  (await outage('ALTER TABLE members ALTER team SET DEFAULT 1', false)).length
)
  broken('a control made the bystander refetch');
const reasons = await outage('ALTER TABLE members ALTER team SET DEFAULT 2', true);
verdict(reasons.length && `the client of another table was told to refetch (${reasons})`);
