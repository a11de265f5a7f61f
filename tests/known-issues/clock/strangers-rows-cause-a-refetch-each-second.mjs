// If other users' rows whose time is near now() come to more than --group-bytes, as when many passes end at midnight, every
// client of a shape with `ends_at > now()` is told to refetch once a second, for 17 s. That includes clients who have no row
// near that time, and seconds in which nobody's row moves.
//
// Promise: docs/guarantees.md, promise 3, lists the only causes of a refetch. The nearest is a change that "moves more than
// --group-bytes", but no row of these clients moves at all.
// Trigger: 40,000 rows of users who are not connected have the same `ends_at`. --group-bytes is 1 MiB, to keep this small.
// Control: the same, with 2,000 such rows.
// Cause: `Locator::crossed_rows` in crates/engine/src/moves/by_time.rs chooses between the bucket of everybody's rows and
// the readers' own groups by the sizes of earlier reads. A read that is refused as too large teaches it nothing, so the live
// move and then the catch-up both ask for the bucket, fail, and do so again at the next tick.
import { sleep, until } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { start } from './support.mjs';

const USERS = 60,
  tables = ['few', 'many'];
const { db, node, connect } = await start(
  tables
    .map(
      (table) => `CREATE TABLE ${table} (id serial PRIMARY KEY, user_id int, ends_at timestamptz);
    CREATE INDEX ON ${table} (user_id); CREATE INDEX ON ${table} (ends_at);
    INSERT INTO ${table} (user_id, ends_at) SELECT n % ${USERS}, now() + interval '1 day' FROM generate_series(1, ${USERS * 10}) n;`,
    )
    .join(''),
  tables
    .map(
      (table) =>
        `[shapes.${table}]\ntable = "${table}"\nwhere = "user_id = $1 AND ends_at > now()"\nparams = [{ claim = "sub" }]\n`,
    )
    .join(''),
  ['--group-bytes', '1MiB'],
);
const refetches = async () =>
  [...(await node.get('/metrics')).text.matchAll(/^sharedview_refetches_total\S* (\d+)/gm)].reduce(
    (sum, it) => sum + Number(it[1]),
    0,
  );

async function endTogether(table, rows) {
  const clients = Array.from({ length: USERS }, (_, user) => connect(user)),
    queries = clients.map((client) => client.query(table));
  await Promise.all(queries.map((query) => query.ready));
  const before = await refetches();
  await db.query(
    `INSERT INTO ${table} (user_id, ends_at) SELECT 1000 + n, date_trunc('second', now()) + interval '20 s' FROM generate_series(1, ${rows}) n`,
  );
  await sleep(40000);
  if (!(await until(() => queries.every((query) => query.status === 'live' && query.rows.length === 10), 10000)))
    verdict('a client has lost its rows');
  await Promise.all(clients.map((client) => client.close()));
  return (await refetches()) - before;
}
const control = await endTogether('few', 2000);
if (control) broken(`the control had ${control} refetches`);
const seen = await endTogether('many', 40000);
verdict(seen > 0 && `${USERS} clients, none of whose rows moved, were told to refetch ${seen} times`);
