// A few hundred filtered windows fall many seconds behind when projects change teams, in a database of only 16,000 tasks.
//
// Promise: a committed change reaches a client within 2 s (docs/guarantees.md).
// Trigger: 400 windows show the latest tasks of a user's teams that have some status and at least some priority. Twenty commits
// in a row each give a third of the 4,000 projects to other teams, and the next one renames a task that every window shows.
// Control: the same windows and commits, without the conditions on status and priority.
// Cause: `MoveQuotas::new` (crates/engine/src/move_quotas.rs) sizes the read of a move as if every row passed each window's
// filter. A filtered window reaches much further down the order, so the move is cut inside it, and `WindowStage::settle`
// (crates/engine/src/window/stage.rs) reads the window again from its first row. Such reads are each at their own commit, so a
// backlog saves none. It costs more instead: `WindowStage::read` doubles the depth of each further read in one span, though the
// next cut throws those rows away, and `take_first_rows` has all the waiting commits decided anew after each read.
import fs from 'node:fs';
import { Node, Postgres, env, rng, sleep, until } from '../lib.mjs';
import { end, syncAll } from '../live/support.mjs';

const NAME = 'moving-projects-makes-filtered-windows-late';
const WINDOWS = Number(env.WINDOWS ?? 400),
  COMMITS = Number(env.COMMITS ?? 20),
  GAP = Number(env.GAP ?? 0),
  USERS = 120,
  TEAMS = 12;
const pg = new Postgres();
// Everybody is also in team 99, whose three tasks come first in the order, so that one of them is in each window.
const SCHEMA = `SELECT setseed(0.008);
  CREATE TABLE members (user_id int, team_id int, PRIMARY KEY (user_id, team_id));
  CREATE TABLE projects (id int PRIMARY KEY, team_id int NOT NULL);
  CREATE TABLE tasks (id int PRIMARY KEY, project_id int NOT NULL, status text NOT NULL, priority int NOT NULL, rank int NOT NULL, title text NOT NULL);
  CREATE INDEX ON projects (team_id);
  CREATE INDEX ON tasks (project_id);
  INSERT INTO members SELECT n % ${USERS}, floor(random() * random() * ${TEAMS}) FROM generate_series(1, ${2 * USERS}) n ON CONFLICT DO NOTHING;
  INSERT INTO projects SELECT n, floor(random() * ${TEAMS}) FROM generate_series(0, 3999) n;
  INSERT INTO tasks SELECT n, floor(random() * random() * 500) * 7, ('{todo,doing,review,done}'::text[])[1 + n % 4], floor(random() * 10),
    floor(random() * 1000000), 'A task' FROM generate_series(1, 16000) n;
  INSERT INTO members SELECT n, 99 FROM generate_series(0, ${USERS}) n;
  INSERT INTO projects VALUES (-1, 99);
  INSERT INTO tasks SELECT -n, -1, ('{todo,doing,review}'::text[])[n], 9, 2000000, 'Pinned' FROM generate_series(1, 3) n;
  ANALYZE`;

// Returns how long the last commit took to reach every window, in milliseconds.
async function run(name, isFiltered) {
  const db = await pg.database(name, SCHEMA),
    node = new Node(name, pg.url(name)),
    random = rng(8);
  if (!(await node.healthy())) end(2, `set-up failed: ${node.tail()}`);
  const windows = await syncAll(
    node,
    Array.from({ length: WINDOWS }, () => {
      const filter = `status = '${random.pick(['todo', 'doing', 'review'])}' AND priority >= ${random.int(10)} AND `;
      const visible = `project_id IN (SELECT id FROM projects WHERE team_id IN (SELECT team_id FROM members WHERE user_id = ${random.int(USERS)}))`;
      return {
        table: 'tasks',
        where: isFiltered ? filter + visible : visible,
        order_by: 'rank DESC, id',
        limit: random.pick([5, 20, 50]),
      };
    }),
  );
  let follows = true;
  for (const window of windows)
    (async () => {
      while (follows)
        await window
          .step(true)
          .catch(() => {})
          .then(() => sleep(100));
    })();
  await sleep(2000);
  const cpuSeconds = () =>
    fs
      .readFileSync(`/proc/${node.child.pid}/stat`, 'utf8')
      .split(' ')
      .slice(13, 15)
      .reduce((sum, ticks) => sum + ticks / 100, 0);
  const cpu = cpuSeconds(),
    began = Date.now();
  for (let n = 0; n < COMMITS; n++) {
    await db.query(`UPDATE projects SET team_id = (team_id + 1) % ${TEAMS} WHERE id % 3 = ${n % 3}`);
    await sleep(GAP);
  }
  await db.query(`UPDATE tasks SET title = 'Renamed' WHERE id < 0`);
  const committed = Date.now();
  await until(() => windows.every((window) => [...window.rows.values()].some((row) => row.title === 'Renamed')), 60000);
  const delay = Date.now() - committed,
    used = cpuSeconds() - cpu,
    cores = (1000 * used) / (Date.now() - began);
  const { text } = await node.get('/metrics'),
    metric = (it) => new RegExp(`^sharedview_${it}_total (\\d+)`, 'm').exec(text)?.[1] ?? 0;
  console.log(
    `${name}: ${delay} ms, ${used.toFixed(1)} s of CPU on ${cores.toFixed(1)} cores, ${metric('window_cuts')} cuts, ${metric('window_refills')} refills`,
  );
  for (const { shape, rows } of windows.slice(0, 40)) {
    const ids = (all) =>
      all
        .map((row) => row.id)
        .sort()
        .join();
    const wanted = ids(
      (await db.query(`SELECT id FROM tasks WHERE ${shape.where} ORDER BY ${shape.order_by} LIMIT ${shape.limit}`))
        .rows,
    );
    if (!(await until(() => ids([...rows.values()]) === wanted, 20000)))
      end(1, `FAIL ${NAME}: a window has not reached Postgres's answer`);
  }
  follows = false;
  await node.kill();
  return delay;
}
const control = await run('unfiltered', false);
if (control > 2000) end(2, `the control is late: ${control} ms`);
const delay = await run('filtered', true);
if (delay > 2000 + control)
  end(
    1,
    `FAIL ${NAME}: a change took ${delay} ms to reach ${WINDOWS} filtered windows, and ${control} ms to reach unfiltered ones`,
  );
end(0, `ok ${NAME}`);
