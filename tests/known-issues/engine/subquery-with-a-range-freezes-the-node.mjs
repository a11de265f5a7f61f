// "The projects that have an overdue task": a subquery with a condition that is not part of its key. A view keeps one
// entry for each distinct row behind a value, in a list that it searches for every row that it loads or that changes.
// With 100,000 tasks in one project that is 5 billion comparisons under the node's lock, and every other client waits.
// It breaks promise 4 for all of them. The verdict is by the node's CPU time, so a busy machine cannot cause it. The
// control has the same tasks in 1,000 projects.
import fs from 'node:fs';
import { Node, Postgres, env, sleep, until } from '../lib.mjs';

const name = 'subquery-with-a-range-freezes-the-node';
const TASKS = Number(env.TASKS ?? 100000);
const ALLOWED_CPU = 4,
  GIVE_UP_CPU = Number(env.GIVE_UP_CPU ?? 6); // seconds; 2 s on both of the node's threads
const setUp = (what) => {
  console.log(`set-up failed: ${what}`);
  process.exit(2);
};

const pg = new Postgres();
await pg.database(
  'app',
  `
  CREATE TABLE projects (id int PRIMARY KEY); INSERT INTO projects SELECT generate_series(0, 1000);
  CREATE TABLE tasks (id int PRIMARY KEY, org_id int, project_id int, due timestamp); CREATE INDEX ON tasks (org_id);
  INSERT INTO tasks SELECT g, 1, 1 + g % 1000, '2026-01-01'::timestamp + g * interval '1 min' FROM generate_series(1, ${TASKS}) g;
  INSERT INTO tasks SELECT -g, 2, 0, '2026-01-01'::timestamp + g * interval '1 min' FROM generate_series(1, ${TASKS}) g;
  CREATE TABLE pings (id int PRIMARY KEY, n int); INSERT INTO pings VALUES (1, 0); ANALYZE`,
);
const node = new Node('node', pg.url('app'));
if (!(await node.healthy())) setUp(node.tail());
const cpu = () => {
  const f = fs.readFileSync(`/proc/${node.child.pid}/stat`, 'utf8').split(' ');
  return (Number(f[13]) + Number(f[14])) / 100;
};
const firstSync = (shape) =>
  until(async () => {
    const r = await node.shape(shape, 600000);
    return r.status === 200 && r;
  }, 60000);

// Somebody who follows another table. `since` is the node's CPU time when their newest change was committed.
const first = await firstSync({ table: 'pings' });
if (!first) setUp('a first sync failed');
const bystander = {
  table: 'pings',
  handle: first.headers.get('electric-handle'),
  offset: first.headers.get('electric-offset'),
  live: true,
};
const pinger = await pg.connect('app');
let since;
(async () => {
  for (;;) {
    await pinger.query('UPDATE pings SET n = n + 1');
    for (since = cpu(); since !== undefined;) {
      const r = await node.shape(bystander, 600000).catch(() => ({}));
      if (r.status === 200) bystander.offset = r.headers.get('electric-offset');
      else await sleep(100);
      if (r.text?.includes('"operation"')) since = undefined;
    }
    await sleep(50);
  }
})().catch(() => {});

// The most CPU that the node used while one of the bystander's changes waited. A 400 for the query is a right answer
// too.
async function longestWait(org) {
  let [isAnswered, worst] = [false, 0];
  const where = `id IN (SELECT project_id FROM tasks WHERE org_id = ${org} AND due < '2026-02-01')`;
  until(async () => (await node.shape({ table: 'projects', where }, 600000)).status !== 503, 600000).then(
    () => (isAnswered = true),
  );
  await until(
    () => (worst = Math.max(worst, cpu() - (since ?? Infinity))) > GIVE_UP_CPU || isAnswered,
    GIVE_UP_CPU * 16000,
  );
  if (!isAnswered && worst <= ALLOWED_CPU) setUp('the machine is too busy to tell');
  return worst;
}

const control = await longestWait(1);
if (control > ALLOWED_CPU) setUp('the control was late');
const worst = await longestWait(2);
const health = await node.get('/v1/health', 3000).then(
  (r) => r.status,
  () => 'no answer',
);
console.log(
  worst <= ALLOWED_CPU
    ? `ok ${name}`
    : `FAIL ${name}: during one first sync of a single row, a client of another table waited through ` +
        `at least ${worst.toFixed(1)} s of the node's CPU (health: ${health}); in the control it waited ${control.toFixed(1)} s, and the promise is 2 s`,
);
process.exit(worst <= ALLOWED_CPU ? 0 : 1);
