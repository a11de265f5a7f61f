// A migration that gives a table a new primary key, and keeps the old one UNIQUE, ends live queries with a 400 that is untrue.
//
// `users.id` is unique before, during and after the one ALTER TABLE. But the engine says that "several rows may match", and asks
// for the unique index that is there. Our client then drops the rows and never asks again. New clients get the 400 for up to a minute.
//
// Promise: D52 and docs/postgres.md#migrations (a new primary key costs a refetch), P18, D24 (a 400 names a real problem).
// Trigger: the unique constraint is made in the same migration. Control: it is older than the table's first sync.
// Cause: `Table::inherit` in crates/model/src/catalog.rs puts the old `hints`, with `unique_keys`, over those that the migration
//   announced. The old ones do not list the primary key, and only the next revision of statistics brings the new ones.
import { sleep, until } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { start } from '../related/support.mjs';

const names = ['control', 'app'];
const { db, connect } = await start(
  `${names
    .map(
      (s) => `CREATE SCHEMA ${s};
  CREATE TABLE ${s}.users (id int PRIMARY KEY, org int NOT NULL, name text); INSERT INTO ${s}.users VALUES (7, 1, 'Ann');
  CREATE TABLE ${s}.issues (id int PRIMARY KEY, org int, assignee int); CREATE INDEX ON ${s}.issues (org); INSERT INTO ${s}.issues VALUES (1, 1, 7);`,
    )
    .join('')}CREATE UNIQUE INDEX ON control.users (id)`,
  names
    .map(
      (s) => `
[shapes.${s}_users]\ntable = "${s}.users"\nwhere = "id = $1"\nparams = [{ claim = "sub" }]
[shapes.${s}_assigned]\ntable = "${s}.issues"\nwhere = "assignee = $1"\nparams = [{ claim = "sub" }]
[shapes.${s}_assigned.relations]\nwho = { shape = "${s}_users", on = { assignee = "id" }, one = true }
[shapes.${s}_issues]\ntable = "${s}.issues"\nwhere = "org = (SELECT org FROM ${s}.users WHERE id = $1)"\nparams = [{ claim = "sub" }]`,
    )
    .join(''),
);

async function trial(s) {
  const client = connect(7),
    queries = {
      'the list with a `one` relation': client.query(`${s}_assigned`, { include: { who: true } }),
      'the shape with a scalar subquery': client.query(`${s}_issues`),
    };
  const all = Object.values(queries);
  await Promise.all(all.map((q) => q.ready));
  await db.query(`ALTER TABLE ${s}.users ADD UNIQUE (id), DROP CONSTRAINT users_pkey, ADD PRIMARY KEY (org, id)`);
  const began = Date.now();
  await sleep(1000);
  await db.query(`INSERT INTO ${s}.issues VALUES (2, 1, 7)`);
  if (await until(() => all.every((q) => q.status === 'live' && q.rows.length === 2), 15000)) return [];
  const isServed = await until(
    async () => {
      const fresh = connect(7);
      try {
        await fresh.query(`${s}_assigned`, { include: { who: true } }).ready;
        return true;
      } finally {
        await fresh.close();
      }
    },
    150000,
    2000,
  );
  const refusal = `new clients were refused for ${isServed ? '' : 'over '}${Math.round((Date.now() - began) / 1000)} s`;
  await sleep(10000);
  return [
    refusal,
    ...Object.entries(queries).map(
      ([name, q]) =>
        q.rows.length !== 2 &&
        `10 s after that, ${name} is still "${q.status}" with ${q.rows.length} rows: ${q.error?.message.slice(0, 170)}`,
    ),
  ];
}
const control = await trial('control');
if (control.length) broken(`the control failed: ${control}`);
verdict(await trial('app'));
