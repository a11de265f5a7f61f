// 600 members of a team of 20,000 projects each have a window of 50 tasks, guarded by "and my organisation is active".
// One commit deactivates it. The engine then lists every group of every subscriber, in one step that cannot be
// interrupted, and the node stops serving everybody. It breaks promise 4, for the revoked users and for bystanders. The
// verdict is by the node's CPU time, so a busy machine cannot cause it. The control takes the same rows from as many
// users by removing them from the team.
import fs from 'node:fs';
import { Node, Postgres, env, sleep, until } from '../lib.mjs';

const name = 'guard-flip-freezes-the-node';
const PROJECTS = Number(env.PROJECTS ?? 20000),
  USERS = Number(env.USERS ?? 600);
const ALLOWED_CPU = 4,
  GIVE_UP_CPU = Number(env.GIVE_UP_CPU ?? 8); // seconds; 2 s on both of the node's threads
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
  CREATE TABLE orgs (id int PRIMARY KEY, active bool); INSERT INTO orgs VALUES (1, true);
  INSERT INTO team_members SELECT g, 1 FROM generate_series(1, ${USERS}) g; INSERT INTO pings VALUES (1, 0); ANALYZE`,
);
const node = new Node('node', pg.url('app'));
if (!(await node.healthy())) setUp(node.tail());

const proc = (file) => fs.readFileSync(`/proc/${node.child.pid}/${file}`, 'utf8');
const cpu = () => {
  const f = proc('stat').split(' ');
  return (Number(f[13]) + Number(f[14])) / 100;
};
const windowOf = (user) => ({
  table: 'tasks',
  order_by: 'rank DESC',
  limit: 50,
  where: `project_id IN (SELECT project_id
  FROM team_projects WHERE team_id IN (SELECT team_id FROM team_members WHERE user_id = ${user}))
  AND EXISTS (SELECT 1 FROM orgs WHERE id = 1 AND active)`,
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
    bystander.since = cpu();
    await nextChange(bystander.client);
    [bystander.worst, bystander.since] = [Math.max(bystander.worst, cpu() - bystander.since), undefined];
    await sleep(100);
  }
})().catch(() => {});

const clients = [];
for (let user = 1; user <= USERS; user++) clients.push(await firstSync(windowOf(user)));

async function commit(sql) {
  let served = 0;
  for (const client of clients) nextChange(client).then(() => served++);
  await sleep(1000);
  const before = cpu();
  bystander.worst = 0;
  await db.query(sql);
  await until(() => served === USERS || cpu() - before > GIVE_UP_CPU, GIVE_UP_CPU * 9000);
  const used = cpu() - before,
    waited = Math.max(bystander.worst, cpu() - (bystander.since ?? Infinity));
  if (served < USERS && used <= ALLOWED_CPU) setUp('the machine is too busy to tell');
  return {
    isInTime: used <= ALLOWED_CPU,
    text:
      `${served} of ${USERS} users had the change after ${used.toFixed(1)} s of the node's CPU, ` +
      `and a client of another table waited through ${waited.toFixed(1)} s of it`,
  };
}

for (const sql of ['UPDATE team_members SET team_id = 2', 'UPDATE team_members SET team_id = 1']) {
  const control = await commit(sql);
  console.log(`${sql}: ${control.text}`);
  if (!control.isInTime) setUp('the control was late');
}
const flip = await commit('UPDATE orgs SET active = false');
console.log(
  flip.isInTime ? `ok ${name}` : `FAIL ${name}: ${flip.text}; all should have it within 2 s, as in the control`,
);
process.exit(flip.isInTime ? 0 : 1);
