// A default, a grant or a statistics target on a column makes every client of its table refetch, if that column is in the
// unique index that serves as the table's key. None of these commands touches the index.
//
// Promise: docs/postgres.md, "An index, constraint, default, comment or grant": nobody refetches.
// Trigger: each command, on a join table with no primary key. Control: the same commands on a table with a primary key.
// Cause: `key_index` in crates/postgres/sql/schema.sql puts the `xmin` of each key column's row in the index's version, and
//   the event triggers do not bring `followed.key_index` up to date after a command that they have seen to be harmless.
import { Postgres, sleep } from '../lib.mjs';
import { agrees, broken, engine, follow, refetches, verdict } from '../common.mjs';

const pg = new Postgres(),
  columns = 'team_id int NOT NULL, user_id int NOT NULL';
const db = await pg.database(
  'app',
  `CREATE ROLE analyst; CREATE TABLE control (${columns}, PRIMARY KEY (team_id, user_id));
  CREATE TABLE members (${columns}); CREATE UNIQUE INDEX ON members (team_id, user_id)`,
);
const node = await engine(pg.url('app')),
  problems = [];
for (const table of ['control', 'members']) {
  const client = await follow(node, { table });
  await sleep(2000);
  for (const [n, command] of [
    `ALTER TABLE ${table} ALTER team_id SET DEFAULT 1`,
    `GRANT SELECT (team_id) ON ${table} TO analyst`,
    `ALTER TABLE ${table} ALTER team_id SET STATISTICS 500`,
  ].entries()) {
    const before = refetches(client).length;
    await db.query(command);
    await db.query(`INSERT INTO ${table} VALUES (1, ${n})`);
    await sleep(2000);
    if (!(await agrees(db, client))) broken(`no right rows after ${command}`);
    if (refetches(client).length === before) continue;
    if (table === 'control') broken(`the control refetched after ${command}`);
    problems.push(`a refetch after ${command}`);
  }
}
verdict(problems);
