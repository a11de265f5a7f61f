// If a timestamp's only index is a hash index, any signed-in user can have Postgres scan the whole table every 17 s for
// each filter `due < now() + interval '…'` that they open. The scans are not charged, and --refuse-scans does not stop them.
//
// Promise: docs/queries.md, "Filters that use the time": without an index that finds the rows, the engine "refuses such a
// comparison in a client's own filter". SECURITY.md: the holder of a token "cannot choose which rows the engine reads".
// Trigger: `CREATE INDEX ON tasks USING hash (due)`, and one user's 30 filters with different intervals.
// Control: with a B-tree the same filters cause no scan, and with no index they get a 400.
// Cause: `subjects` in crates/query/src/clock.rs takes `Column::indexed` to mean that a range can be looked up. But that is
// set for an index of any kind, and a bucket is read with BETWEEN. `KeyForm::is_indexed` has the right test.
import { sleep } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { start } from './support.mjs';

const ROWS = 200000,
  FILTERS = 30,
  SECONDS = 45,
  indexes = { btree: '(due)', hash: 'USING hash (due)', none: null };
const names = Object.keys(indexes);
const { db, connect } = await start(
  `${names
    .map(
      (name) => `CREATE TABLE tasks_${name} (id int PRIMARY KEY, user_id int, due timestamptz);
    INSERT INTO tasks_${name} SELECT n, n % 5000, now() + n * interval '1 minute' FROM generate_series(1, ${ROWS}) n;
    CREATE INDEX ON tasks_${name} (user_id); ${indexes[name] ? `CREATE INDEX ON tasks_${name} ${indexes[name]};` : ''}`,
    )
    .join('')}ANALYZE`,
  names
    .map((name) => `[shapes.${name}]\ntable = "tasks_${name}"\nwhere = "user_id = $1"\nparams = [{ claim = "sub" }]\n`)
    .join(''),
  ['--refuse-scans'],
);
const scans = async (name) =>
  Math.round((await db.one(`SELECT seq_tup_read FROM pg_stat_user_tables WHERE relname = 'tasks_${name}'`)) / ROWS);
await db.query('SELECT pg_stat_force_next_flush()');
await sleep(1500);

const client = connect(1),
  seen = {};
for (const name of names) {
  const it = (seen[name] = { scans: -(await scans(name)), accepted: 0 });
  for (let hours = 1; hours <= FILTERS; hours++) {
    await client.query(name, { where: `due < now() + interval '${hours} hours'` }).ready.then(
      () => it.accepted++,
      (error) => error.status === 400 || broken(`${name}: ${error}`),
    );
  }
}
await sleep(SECONDS * 1000);
for (const name of names) seen[name].scans += await scans(name);
console.log(JSON.stringify(seen));
if (seen.btree.accepted !== FILTERS || seen.btree.scans > 3 || seen.none.accepted) broken('the control failed');
verdict(
  seen.hash.scans > 3 &&
    `${seen.hash.accepted} filters of one user were accepted, and Postgres scanned the table ${seen.hash.scans} times in ${SECONDS} s (with a B-tree ${seen.btree.scans} times)`,
);
