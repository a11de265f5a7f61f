// A list includes each task's project, and the project's row is touched whenever anything happens in it (a counter, `updated_at`). One client is offline
// for 80,000 such updates, which is one a second for a day. Its resume takes minutes of the node's CPU, in turns so long that every other client is late.
// Promises: B4 (2 s for the bystander), D49 ("clients that come back do not delay those that stayed"), and work in proportion to what changed.
// Trigger: the project comes as a related row. Control: the same rows as two queries. `--linger 1s` only stands in for a longer absence.
// Cause: a view keeps each version of a related row as another "kind" in a hash map, and `row_at` (crates/engine/src/related/lookup.rs) scans all of them to find
// the one at a position. So N updates cost N * N, and none of it is charged to the turn's budget.
import { sleep, until } from '../lib.mjs';
import { JWT_SECRET, broken, verdict } from '../common.mjs';
import { start } from '../related/support.mjs';
import { PULSE, age, beat, commits, cpuSeconds, network } from './support.mjs';
const UPDATES = Number(process.env.UPDATES ?? 80000);
const { postgres, db, node, connect } = await start(
  `${PULSE.sql} CREATE TABLE project (id int PRIMARY KEY, team int, edits int DEFAULT 0); CREATE TABLE task (id serial PRIMARY KEY, project int, team int);
  CREATE INDEX ON task (team); CREATE INDEX ON project (team); INSERT INTO project SELECT i, i FROM generate_series(1, 50) i; INSERT INTO task (project, team) SELECT 1 + i % 50, 1 + i % 50 FROM generate_series(1, 1000) i; ANALYZE`,
  `${PULSE.shape}[shapes.tasks]\ntable = "task"\nwhere = "team = $1"\nparams = [{ claim = "sub" }]\nrelations.of = { shape = "projects", on = { project = "id" }, one = true }
[shapes.projects]\ntable = "project"\nwhere = "team = $1"\nparams = [{ claim = "sub" }]\n`,
  ['--jwt-secret', JWT_SECRET, '--linger', '1s'],
);
await beat(postgres);
const bystander = connect(50).query('pulse');
await bystander.ready;

async function run(team, isRelated) {
  const net = network(),
    client = connect(team, net.options),
    list = client.query('tasks', isRelated ? { include: { of: true } } : {}),
    projects = isRelated ? list : client.query('projects');
  await list.ready;
  await projects.ready;
  net.off();
  if (!(await until(async () => /^sharedview_subscriptions 1$/m.test((await node.get('/metrics')).text), 90000, 500)))
    broken('the subscriptions did not end');
  await commits(db, UPDATES, `UPDATE project SET edits = edits + 1 WHERE id = ${team}`);
  if (!(await until(() => age(bystander) < 300, 60000))) broken('the node did not catch up');
  await sleep(2000);
  const began = Date.now(),
    cpu = cpuSeconds(node);
  let late = 0;
  net.on();
  const done = await until(
    () => {
      late = Math.max(late, age(bystander));
      return (isRelated ? list.rows[0].of : projects.rows[0]).edits === UPDATES;
    },
    60000,
    20,
  );
  await client.close();
  return { done, late, seconds: ((Date.now() - began) / 1000).toFixed(1), cpu: (cpuSeconds(node) - cpu).toFixed(1) };
}
const say = (r) =>
  `${r.done ? 'took' : 'had not ended after'} ${r.seconds} s and ${r.cpu} s of the node's CPU, and a bystander was up to ${r.late} ms late`;
const control = await run(1, false);
if (!control.done || control.late > 2000) broken(`the control's resume ${say(control)}`);
const got = await run(2, true);
console.log(got, control);
verdict((!got.done || got.late > 2000) && `one client's resume ${say(got)}; as two queries it ${say(control)}`);
