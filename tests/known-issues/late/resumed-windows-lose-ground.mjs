// 40 windows over a team of 50,000 busy projects come back, within 2 s, after 20 s away. One of them alone is current in
// under 2 s. Together they can need more, since each cohort that new clients join opens their windows while the others
// wait. That breaks promise 4.
import { Postgres, sleep, until } from '../lib.mjs';
import { Engine, Follower, every, follow, load, range, run, seconds, spareCores } from './timing.mjs';

const USERS = 40,
  PATIENCE = 30;
await run('resumed-windows-lose-ground', async () => {
  const pg = new Postgres(),
    db = await pg.database(
      'app',
      `
    CREATE TABLE tasks (id int PRIMARY KEY, project_id int, due int, version int, title text); CREATE INDEX ON tasks (project_id);
    CREATE TABLE team_projects (team_id int, project_id int, PRIMARY KEY (team_id, project_id));
    CREATE TABLE team_members (user_id int, team_id int, PRIMARY KEY (user_id, team_id));
    INSERT INTO tasks SELECT i, i % 50000, 1000 + abs(hashint4(i) / 2), 0, repeat(md5(i::text), 4) FROM generate_series(0, 499999) i;
    INSERT INTO tasks SELECT -i, -i, 0, 0 FROM generate_series(1, ${USERS + 2}) i;
    INSERT INTO team_projects SELECT 0, generate_series(0, 49999); INSERT INTO team_projects SELECT i, -i FROM generate_series(1, ${USERS + 2}) i;
    INSERT INTO team_members SELECT i, unnest(ARRAY[0, i]) FROM generate_series(1, ${USERS + 2}) i; ANALYZE`,
    );
  const user = (id) => ({
    table: 'tasks',
    where: `project_id IN (SELECT project_id FROM team_projects WHERE team_id IN (SELECT team_id FROM team_members WHERE user_id = ${id}))`,
    order_by: 'due',
    limit: 50,
  });
  const engine = await Engine.start('tested', pg.url('app')),
    [stayed, alone, ...users] = await follow(engine, range(USERS + 2, 1).map(user));

  // The team's tasks take 5,000 edits a second. It gains and loses 250 empty projects a second, and 25 that have tasks.
  // Each user has one busy task.
  const duration = 2 + 20 + 4 + PATIENCE,
    loads = Promise.all([
      load(pg, 5000, duration, 'UPDATE tasks SET version = version + 1 WHERE id = n::bigint * 7919 % 500000'),
      load(
        pg,
        250,
        duration,
        'INSERT INTO team_projects VALUES (0, 1000000 + n); DELETE FROM team_projects WHERE (team_id, project_id) = (0, 1000000 + n - 1250)',
      ),
      load(
        pg,
        25,
        duration,
        'DELETE FROM team_projects WHERE (team_id, project_id) = (0, n + 125); INSERT INTO team_projects VALUES (0, n) ON CONFLICT DO NOTHING',
      ),
      load(pg, USERS + 2, duration, `UPDATE tasks SET version = version + 1 WHERE id = -1 - n % ${USERS + 2}`),
    ]);
  const edits = every(200, await pg.connect('app'), () => 'UPDATE tasks SET version = version + 1 WHERE id = -1');
  await sleep(2000);
  [alone, ...users].forEach((it) => it.stop());
  await sleep(20000);
  const resume = ({ params, offset, handle }) => new Follower(engine, params, { offset, handle, once: true }),
    control = resume(alone);
  await sleep(4000);
  if (!control.currentAt) throw new Error('the control was not current after 4 s');

  const behind = async (clients) => {
    const head = Number(await db.one(`SELECT pg_current_wal_lsn() - '0/0'`));
    return Math.round(
      Math.max(0, ...clients.filter((it) => !it.currentAt).map((it) => head - parseInt(it.offset))) / 1e6,
    );
  };
  const [atFirst, began, spare, back] = [
      await behind(users.map(({ offset }) => ({ offset }))),
      Date.now(),
      spareCores(),
      [],
    ],
    all = () => back.every((it) => it.currentAt);
  for (const it of users) {
    back.push(resume(it));
    await sleep(50);
  }
  await Promise.race([loads, until(all, 1000 * PATIENCE)]);
  const [atLast, left, idle, waited] = [
      await behind(back),
      back.filter((it) => !it.currentAt).length,
      spare(),
      Date.now() - began,
    ],
    commits = await edits.stop();
  await until(all, 50000);
  const end = all()
    ? `the last was current after ${seconds(Math.max(...back.map((it) => it.currentAt)) - began)}`
    : `${back.filter((it) => !it.currentAt).length} were still not current 50 s after the writes stopped, the last ${await behind(back)} MB behind, with ${back.flatMap((it) => it.errors).length} refusals and ${await engine.metric(/evictions_total.*lease/)} expired reads`;
  return {
    // They take 2 s to come back, and the last then has 2 s more.
    wrong: left > 0 || waited > 4000,
    saw: `after ${seconds(waited)} under load, ${left} of ${USERS} were not current, and the last had gone from ${atFirst} to ${atLast} MB of log behind; ${end}; a client that stayed waited ${seconds(stayed.slowest(commits.slice(0, -5)))}; one alone took ${seconds(control.currentAt - control.began)}, and 2 s is promised (${idle})`,
  };
});
