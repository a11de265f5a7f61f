// A few hundred filters `at > now() - interval '…'` of one user, within the default limits, make an idle node take gigabytes
// of memory. It fails its health check, and refuses other users' new queries. Nothing is written meanwhile.
//
// Promise: SECURITY.md, the holder of a token "cannot stop a node with a filter"; docs/guarantees.md, every queue, cache and
// history has a bound.
// Trigger: a table that has had 1,000 events a second, 20,000 of them the user's team's, and 400 counts of "the last N
// seconds" with different N.
// Control: as many counts whose filters have constant times.
// Cause: a moment's constants stay in the plan (`TimeCondition::moment` in crates/query/src/clock.rs), so each interval is a
// plan of its own. At every tick, `Locator::crossed_rows` in crates/engine/src/moves/by_time.rs has each plan read a whole
// bucket of 17 s, or all the user's rows, although a second's rows are wanted. `Pipeline::start_moves` (live/mod.rs) starts
// those reads at the priority of moves, and limits them only for each plan. Nobody is charged, and nothing sheds them.
import fs from 'node:fs';
import { sleep } from '../lib.mjs';
import { broken, token, verdict } from '../common.mjs';
import { start } from './support.mjs';

const FILTERS = 400,
  MOST_MIB = 3072;
const { node, connect } = await start(
  `CREATE TABLE events (id int PRIMARY KEY, team_id int, at timestamptz, body text);
   INSERT INTO events SELECT n, CASE n % 20 WHEN 1 THEN 1 ELSE n % 20000 END, now() - n * interval '1 ms', repeat('x', 100) FROM generate_series(1, 400000) n;
   CREATE INDEX ON events (team_id); CREATE INDEX ON events (at); ANALYZE`,
  `[shapes.events]\ntable = "events"\nwhere = "team_id = $1"\nparams = [{ claim = "sub" }]\n`,
);
const memory = () =>
  Math.round(/VmRSS:\s*(\d+)/.exec(fs.readFileSync(`/proc/${node.child.pid}/status`, 'utf8'))[1] / 1024);

let stranger = 100;
async function watch(where, seconds) {
  const client = connect(1),
    seen = { mib: 0, checks: 0, unhealthy: 0, refused: 0 },
    before = memory();
  for (let n = 0; n < FILTERS; n++)
    client.query('events', { select: { n: 'count(*)' }, where: where(n) }).ready.catch(() => {});
  // The node is stopped before it can harm its machine.
  const guard = setInterval(() => {
    seen.mib = Math.max(seen.mib, memory() - before);
    if (seen.mib > 2 * MOST_MIB) verdict(describe(seen));
  }, 100);
  for (const end = Date.now() + seconds * 1000; Date.now() < end; await sleep(250)) {
    const get = (...request) => node.get(...request).catch(() => ({ status: 0, text: 'no answer' }));
    const [health, sync] = await Promise.all([
      get('/v1/health'),
      get('/v1/shapes/events', { bearer: token((stranger += 20)), offset: '-1' }),
    ]);
    seen.checks++;
    seen.unhealthy += health.status !== 200;
    seen.refused += sync.status !== 200;
    if (sync.status !== 200) seen.refusal = sync.text;
  }
  clearInterval(guard);
  await client.close();
  console.log(JSON.stringify(seen));
  return seen;
}
const isBad = ({ mib, unhealthy, refused }) => mib > MOST_MIB || unhealthy + refused > 0;
const describe = ({ mib, checks, unhealthy, refused }) =>
  `the node grew by ${mib} MiB, failed ${unhealthy} of ${checks} health checks, and refused ${refused} of ${checks} queries of other users`;

const control = await watch((n) => `at > '${new Date(Date.now() - 100000 - 100 * n).toISOString()}'`, 20);
if (isBad(control)) broken(`in the control, ${describe(control)}`);
const seen = await watch((n) => `at > now() - interval '${100000 + 100 * n} milliseconds'`, 60);
verdict(isBad(seen) && describe(seen));
