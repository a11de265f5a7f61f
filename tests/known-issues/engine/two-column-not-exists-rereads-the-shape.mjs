// `NOT EXISTS` that is correlated on two columns, as every multi-tenant schema writes it. Each commit that hides one
// task makes the engine decide all of the shape's rows again, so a few such commits a second leave the client ever
// further behind, with default flags. It breaks promise 4, and invariant 7 ("work is in proportion to what changed").
// The verdict is by the node's CPU time, so a busy machine cannot cause it. The control is the same query, correlated
// on one column.
import fs from 'node:fs';
import { Node, Postgres, env, sleep, until } from '../lib.mjs';

const name = 'two-column-not-exists-rereads-the-shape';
const TASKS = Number(env.TASKS ?? 50000),
  COMMITS = Number(env.COMMITS ?? 100);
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
  CREATE TABLE tasks (org_id int NOT NULL, id int PRIMARY KEY); CREATE INDEX ON tasks (org_id);
  CREATE TABLE hidden (user_id int, org_id int, task_id int, PRIMARY KEY (user_id, org_id, task_id));
  INSERT INTO tasks SELECT 1, g FROM generate_series(1, ${TASKS}) g; INSERT INTO hidden VALUES (1, 1, 0), (2, 1, 0); ANALYZE`,
);
const node = new Node('node', pg.url('app'));
if (!(await node.healthy())) setUp(node.tail());
const cpu = () => {
  const f = fs.readFileSync(`/proc/${node.child.pid}/stat`, 'utf8').split(' ');
  return (Number(f[13]) + Number(f[14])) / 100;
};

async function hideTasks(user, correlation) {
  let client = {
    table: 'tasks',
    where: `org_id = 1 AND NOT EXISTS (SELECT 1 FROM hidden h WHERE h.user_id = ${user} AND ${correlation})`,
  };
  const request = async (more) => {
    const r = await node.shape({ ...client, ...more }, 120000).catch(() => ({}));
    if (r.status !== 200) return sleep(100);
    client = { ...client, handle: r.headers.get('electric-handle'), offset: r.headers.get('electric-offset') };
    return r;
  };
  if (!(await until(async () => (await request())?.headers.get('electric-up-to-date'), 60000, 0)))
    setUp('a first sync failed');
  let [deletes, isOver] = [0, false];
  (async () => {
    while (!isOver) {
      const r = await request({ live: true });
      deletes += r?.text.match(/"delete"/g)?.length ?? 0;
    }
  })();
  await db.query(
    Array.from({ length: COMMITS }, (_, i) => `BEGIN; INSERT INTO hidden VALUES (${user}, 1, ${i + 1}); COMMIT`).join(
      ';',
    ),
  );
  const before = cpu();
  await until(() => deletes === COMMITS || cpu() - before > GIVE_UP_CPU, GIVE_UP_CPU * 12000);
  isOver = true;
  const used = cpu() - before;
  if (deletes < COMMITS && used <= ALLOWED_CPU) setUp('the machine is too busy to tell');
  return {
    isInTime: used <= ALLOWED_CPU,
    text: `${deletes} of ${COMMITS} one-row changes had arrived after ${used.toFixed(1)} s of the node's CPU`,
  };
}

const control = await hideTasks(1, 'h.task_id = tasks.id');
if (!control.isInTime) setUp(`the control was late: ${control.text}`);
const both = await hideTasks(2, 'h.org_id = tasks.org_id AND h.task_id = tasks.id');
console.log(
  both.isInTime
    ? `ok ${name}`
    : `FAIL ${name}: ${both.text}; all should arrive within 2 s (with one column, ${control.text})`,
);
process.exit(both.isInTime ? 0 : 1);
