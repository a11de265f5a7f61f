// A shape has the tasks of recently active projects: `project IN (SELECT id FROM project WHERE team = $1 AND active_at > now() - interval '30 days')`.
// One client is offline while one project's `active_at` is touched 20,000 times, which is every 4 s for a day. No row of its result changes. When it comes back,
// the node stops for everybody: no change is delivered, and /v1/health may not answer. A session whose `expires_at` slides is the same case.
// Promises: B4, D49 ("clients that come back do not delay those that stayed"), D81.
// Trigger: the subquery's filter reads the touched column. Control: the same writes, with the same condition on `created_at`. `--linger 1s` only stands in for a
// longer absence. SINCE="'2020-01-01'" shows that it does not need now().
// Cause: each version of the row is another kind behind one value, and `Probe::is_supported` (crates/engine/src/probe.rs) scans the kinds of all retained positions.
// `Locator::by_name` (moves.rs) calls it twice for each delta, and `Cohort::locate` (cohort.rs) does a whole page of deltas in one step, under the engine's lock.
import { sleep, until } from '../lib.mjs';
import { JWT_SECRET, broken, verdict } from '../common.mjs';
import { start } from '../related/support.mjs';
import { PULSE, age, beat, commits, cpuSeconds, network } from './support.mjs';
const UPDATES = Number(process.env.UPDATES ?? 20000),
  SINCE = process.env.SINCE ?? `now() - interval '720 hours'`;
const shape = (column) =>
  `[shapes.${column}]\ntable = "task"\nwhere = "project IN (SELECT p.id FROM project p WHERE p.team = $1 AND p.${column} > ${SINCE})"\nparams = [{ claim = "sub" }]\n`;
const { postgres, db, node, connect } = await start(
  `${PULSE.sql} CREATE TABLE project (id int PRIMARY KEY, team int, created_at timestamptz DEFAULT now(), active_at timestamptz DEFAULT now()); CREATE TABLE task (id serial PRIMARY KEY, project int);
  CREATE INDEX ON task (project); CREATE INDEX ON project (team); INSERT INTO project SELECT i, i FROM generate_series(1, 50) i; INSERT INTO task (project) SELECT 1 + i % 50 FROM generate_series(1, 1000) i; ANALYZE`,
  PULSE.shape + shape('created_at') + shape('active_at'),
  ['--jwt-secret', JWT_SECRET, '--linger', '1s'],
);
await beat(postgres);
const bystander = connect(50, { onError() {} }).query('pulse');
await bystander.ready;

async function run(team, name) {
  const net = network(),
    client = connect(team, net.options),
    list = client.query(name);
  await list.ready;
  net.off();
  if (!(await until(async () => /^sharedview_subscriptions 1$/m.test((await node.get('/metrics')).text), 90000, 500)))
    broken('the subscription did not end');
  await commits(db, UPDATES, `UPDATE project SET active_at = clock_timestamp() WHERE id = ${team}`);
  await db.query(`INSERT INTO task (project) VALUES (${team})`);
  if (!(await until(() => age(bystander) < 300, 60000))) broken('the node did not catch up');
  await sleep(2000);
  const cpu = cpuSeconds(node);
  let late = 0,
    health = 0;
  net.on();
  const timer = setInterval(() => (late = Math.max(late, age(bystander))), 20);
  const done = await until(async () => {
    const asked = Date.now();
    await node.get('/v1/health').catch(() => {});
    health = Math.max(health, Date.now() - asked);
    return list.rows.length === 21;
  }, 120000);
  clearInterval(timer);
  await client.close();
  return { done, late, health, cpu: (cpuSeconds(node) - cpu).toFixed(1) };
}
const say = (r) =>
  `a bystander waited ${r.late} ms and /v1/health ${r.health} ms, while the node used ${r.cpu} s of CPU${r.done ? '' : ' and the resume did not end'}`;
const control = await run(1, 'created_at');
if (!control.done || control.late > 2000) broken(`in the control, ${say(control)}`);
const got = await run(2, 'active_at');
console.log(got, control);
verdict(
  (!got.done || got.late > 2000) &&
    `when one client of 20 rows came back, ${say(got)}; in the control, ${say(control)}`,
);
