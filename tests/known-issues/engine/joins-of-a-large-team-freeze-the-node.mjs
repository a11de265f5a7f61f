// 200 users, each with a window of 50 tasks, join a team of 20,000 projects, one commit each. Every commit makes its
// own list of all the team's groups, in one step that cannot be interrupted and has no bound on memory. The node stops
// serving everybody, and then needs half a minute of CPU. It breaks promise 4, and "a move costs a window in proportion
// to its limit". The verdict is by the node's CPU time, so a busy machine cannot cause it. The control makes the same
// joins in one commit.
import fs from 'node:fs';
import { Node, Postgres, env, sleep, until } from '../lib.mjs';

const name = 'joins-of-a-large-team-freeze-the-node';
const PROJECTS = Number(env.PROJECTS ?? 20000),
  USERS = Number(env.USERS ?? 200);
const ALLOWED_CPU = 4,
  GIVE_UP_CPU = Number(env.GIVE_UP_CPU ?? 12); // seconds; 2 s on both of the node's threads
const setUp = (what) => {
  console.log(`set-up failed: ${what}`);
  process.exit(2);
};

const pg = new Postgres();
const db = await pg.database(
  'app',
  `
  CREATE TABLE tasks (id int PRIMARY KEY, project_id int, rank int); CREATE INDEX ON tasks (project_id);
  CREATE TABLE team_projects (team_id int, project_id int, PRIMARY KEY (team_id, project_id));
  CREATE TABLE team_members (user_id int, team_id int, PRIMARY KEY (user_id, team_id));
  CREATE TABLE pings (id int PRIMARY KEY, n int);
  INSERT INTO tasks SELECT g, g, g FROM generate_series(1, ${PROJECTS}) g;
  INSERT INTO team_projects SELECT 1, g FROM generate_series(1, ${PROJECTS}) g;
  INSERT INTO team_members VALUES (0, 1); INSERT INTO pings VALUES (1, 0); ANALYZE`,
);
const node = new Node('node', pg.url('app'));
if (!(await node.healthy())) setUp(node.tail());

const proc = (file) => fs.readFileSync(`/proc/${node.child.pid}/${file}`, 'utf8');
const cpu = () => {
  const f = proc('stat').split(' ');
  return (Number(f[13]) + Number(f[14])) / 100;
};
const peakMiB = () => Math.round(proc('status').match(/VmHWM:\s+(\d+)/)[1] / 1024);
const windowOf = (user) => ({
  table: 'tasks',
  order_by: 'rank DESC',
  limit: 50,
  where: `project_id IN (SELECT project_id
  FROM team_projects WHERE team_id IN (SELECT team_id FROM team_members WHERE user_id = ${user}))`,
});

async function firstSync(shape) {
  const r = await until(async () => {
    const r = await node.shape(shape);
    return r.status === 200 && r;
  }, 60000);
  if (!r) setUp('a first sync failed');
  return { ...shape, handle: r.headers.get('electric-handle'), offset: r.headers.get('electric-offset'), live: true };
}

async function nextChange(client) {
  for (;;) {
    const r = await node.shape(client, 120000).catch(() => ({}));
    if (r.status !== 200) {
      await sleep(200);
      continue;
    }
    client.offset = r.headers.get('electric-offset');
    if (r.text.includes('"operation"')) return;
  }
}

// Somebody who follows another table. `worst` is the most CPU that the node used while one of their changes waited.
const bystander = { client: await firstSync({ table: 'pings', where: 'id = 1' }), worst: 0 };
const pinger = await pg.connect('app');
(async () => {
  for (;;) {
    await pinger.query('UPDATE pings SET n = n + 1');
    const before = cpu();
    await nextChange(bystander.client);
    bystander.worst = Math.max(bystander.worst, cpu() - before);
    await sleep(100);
  }
})().catch(() => {});

async function join(firstUser, inOneCommit) {
  const users = Array.from({ length: USERS }, (_, i) => firstUser + i),
    clients = [];
  for (const user of users) clients.push(await firstSync(windowOf(user)));
  let served = 0;
  for (const client of clients) nextChange(client).then(() => served++);
  await sleep(500);
  const [cpuBefore, peakBefore] = [cpu(), peakMiB()];
  bystander.worst = 0;
  const inserts = users.map((user) => `INSERT INTO team_members VALUES (${user}, 1)`);
  await db.query(inOneCommit ? inserts.join(';') : inserts.map((sql) => `BEGIN; ${sql}; COMMIT`).join(';'));
  await until(() => served === USERS || node.crashes.length || cpu() - cpuBefore > GIVE_UP_CPU, GIVE_UP_CPU * 7000);
  if (node.crashes.length) {
    console.log(`FAIL ${name}: the node died: ${node.tail(2)}`);
    process.exit(1);
  }
  const used = cpu() - cpuBefore;
  return {
    isInTime: served === USERS && used <= ALLOWED_CPU,
    text:
      `${served} of ${USERS} users had their 50 rows after ${used.toFixed(1)} s of the node's CPU, ` +
      `peak memory went from ${peakBefore} to ${peakMiB()} MiB, and a client of another table waited through ${bystander.worst.toFixed(1)} s of CPU`,
  };
}

await firstSync(windowOf(0)); // The team's rows are now in the store, so Postgres plays no part in what follows.
const control = await join(1, true);
console.log(`in one commit: ${control.text}`);
if (!control.isInTime) setUp('the control was late');
const apart = await join(1 + USERS, false);
console.log(
  apart.isInTime
    ? `ok ${name}`
    : `FAIL ${name}: ${apart.text}; all should have them within 2 s, as when one commit makes the same joins`,
);
process.exit(apart.isInTime ? 0 : 1);
