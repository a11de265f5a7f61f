// A client that was away for 25 s, while many rows of its team came due, takes 25 s or more of a whole core to resume,
// although it is sent only about 4,000 rows. A first sync of the same result takes under a second. The time grows much
// faster than the rows that came due, and the client is not told to refetch.
//
// Promise: docs/guarantees.md, promise 4. It excepts a resume "over a long history", but this history has no write at all.
// Trigger: `due < now()` becomes true of 250,000 rows over 20 s. One in 60 passes the rest of the filter.
// Control: a job sets a flag on the same rows in the same seconds, and the filter tests the flag.
// Cause: each page of catch-up locates all the ticks that are left (`Cohort::locate` in crates/engine/src/cohort.rs), and so
// reads all their rows. `MovedRows::keep_first_half` (moved_rows.rs) then throws most away. A tick's needs name no
// transaction (`Locator::crossed_rows` in moves/by_time.rs), so `drop_groups_past_end` can never end the read early.
import { sleep } from '../lib.mjs';
import { broken, token, verdict } from '../common.mjs';
import { start } from './support.mjs';

const ROWS = 250000,
  SECONDS = 20,
  first = Math.ceil(Date.now() / 1000) + 25,
  filters = { flagged: 'is_due', timed: 'due < now()' };
const { db, node } = await start(
  Object.keys(filters)
    .map(
      (
        table,
      ) => `CREATE TABLE ${table} (id int PRIMARY KEY, team_id int, due timestamptz, is_due bool, priority int, body text);
    INSERT INTO ${table} SELECT n, 1, to_timestamp(${first} + ${SECONDS} * random()), false, n % 60, repeat('x', 150) FROM generate_series(1, ${ROWS}) n;
    CREATE INDEX ON ${table} (team_id); CREATE INDEX ON ${table} (due);`,
    )
    .join(''),
  Object.entries(filters)
    .map(
      ([table, filter]) =>
        `[shapes.${table}]\ntable = "${table}"\nwhere = "team_id = $1 AND priority < 1 AND ${filter}"\nparams = [{ claim = "sub" }]\n`,
    )
    .join(''),
);

// Follows a shape until it is up to date, and returns the seconds that this took. A refetch is as good as a resume.
async function sync(client) {
  const began = Date.now(),
    end = began + 90000;
  while (Date.now() < end) {
    const r = await node
      .get(`/v1/shapes/${client.table}`, { bearer: token(1), ms: end - Date.now() + 1, ...client.place })
      .catch(() => ({}));
    if (r.status === 409) Object.assign(client, { place: { offset: '-1' }, rows: 0 });
    if (r.status !== 200) {
      await sleep(100);
      continue;
    }
    const messages = JSON.parse(r.text);
    client.rows += messages.filter((it) => it.headers.operation === 'insert').length;
    client.place = { offset: r.offset, handle: r.handle };
    if (messages.at(-1)?.headers.control === 'up-to-date') return (Date.now() - began) / 1000;
  }
  return Infinity;
}
const [flagged, timed] = Object.keys(filters).map((table) => ({ table, place: { offset: '-1' }, rows: 0 }));
await sync(flagged);
await sync(timed);
await sleep((first - 2) * 1000 - Date.now());
await sync(flagged);
await sync(timed);
if (timed.rows > 0) broken('the set-up took too long');
for (let second = first + 1; second <= first + SECONDS + 2; second++) {
  await sleep(second * 1000 - Date.now());
  await db.query(
    `UPDATE flagged SET is_due = true WHERE due >= to_timestamp(${second - 1}) AND due < to_timestamp(${second})`,
  );
}
// The clients resume on a node that has not followed their queries meanwhile, as after a deployment.
await node.kill('SIGTERM');
node.start();
await node.ready();

const control = await sync(flagged),
  expected = Math.floor(ROWS / 60);
if (control > 15 || flagged.rows !== expected) broken(`the control took ${control} s, and has ${flagged.rows} rows`);
const seconds = await sync(timed);
console.log(`with a flag ${control} s, with now() ${seconds} s`);
verdict([
  seconds > Math.max(10, 4 * control) &&
    `the resume took ${seconds === Infinity ? 'over 90' : seconds} s, and ${control} s when a job wrote the same moves`,
  seconds < Infinity && timed.rows !== expected && `the client has ${timed.rows} rows, and not ${expected}`,
]);
