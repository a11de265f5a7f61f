// One commit replaces nearly all of 3,000 windows of 1,000 rows. Each window also has a task from a team of its user's own, so
// no two are twins, and a condition besides its subquery, so each decides every row.
// The last is seconds late. That breaks the promise of 2 s, although only 19 clients are
// connected and no socket is the limit. A user of another team, and one of another table, show whether others suffer.
import { Postgres, sleep, until } from '../lib.mjs';
import { Engine, commit, every, follow, range, run, seconds, spareCores } from './timing.mjs';

const WINDOWS = Number(process.env.WINDOWS ?? 3000);
await run('storm-of-different-windows', async () => {
  const pg = new Postgres(),
    db = await pg.database(
      'app',
      `
    CREATE TABLE tasks (id int PRIMARY KEY, project_id int, rank int); CREATE INDEX ON tasks (project_id);
    CREATE TABLE team_projects (team_id int, project_id int, PRIMARY KEY (team_id, project_id));
    CREATE TABLE team_members (user_id int, team_id int, PRIMARY KEY (user_id, team_id));
    CREATE TABLE other (id int PRIMARY KEY, n int); INSERT INTO other VALUES (1, 0);
    INSERT INTO tasks SELECT i, i / 10000, i FROM generate_series(0, 19999) i; INSERT INTO tasks VALUES (-1, 9, 0);
    INSERT INTO team_projects VALUES (1, 0), (3, 1), (3, 9); INSERT INTO team_members SELECT generate_series(1, ${WINDOWS}), 1;
    INSERT INTO team_members SELECT i, 10 + i FROM generate_series(1, ${WINDOWS}) i;
    INSERT INTO team_projects SELECT 10 + i, 10 + i FROM generate_series(1, ${WINDOWS}) i;
    INSERT INTO tasks SELECT 20000 + i, 10 + i, 50000 FROM generate_series(1, ${WINDOWS}) i;
    INSERT INTO team_members VALUES (-2, 2), (-3, 3); ANALYZE`,
    );
  const user = (id) => ({
    table: 'tasks',
    where: `project_id IN (SELECT project_id FROM team_projects WHERE team_id IN (SELECT team_id FROM team_members WHERE user_id = ${id})) AND id <> -5`,
    order_by: 'rank DESC',
    limit: 1000,
  });
  const [engine, other] = await Promise.all(
    ['tested', 'control'].map((name) => Engine.start(name, pg.url('app'), ['--linger', '10m'])),
  );
  const [[neighbour, stranger, , ...members], [control, member]] = [
    await follow(engine, [user(-2), { table: 'other' }, user(-3), ...range(WINDOWS, 1).map(user)]),
    await follow(other, [-2, 1, -3].map(user)),
  ];
  // The subscriptions stay, but only 16 of the team's clients do.
  const sample = members.filter((it, i) => (WINDOWS - 1 - i) % Math.ceil(WINDOWS / 16) === 0 || it.stop()),
    spare = spareCores();

  // Team 2 gains and loses a project of one task, five times a second.
  const moves = every(
    200,
    await pg.connect('app'),
    (n) =>
      `UPDATE other SET n = n + 1; ${n % 2 ? 'DELETE FROM team_projects WHERE team_id = 2' : 'INSERT INTO team_projects VALUES (2, 9)'}`,
  );
  await sleep(1000);
  const storms = [];
  for (const sql of ['INSERT INTO team_projects VALUES (1, 1)', 'UPDATE tasks SET rank = -rank WHERE project_id < 2']) {
    storms.push(await commit(db, sql));
    await until(() => sample.every((it) => it.has(storms)), 40000);
    await sleep(1000);
  }
  const commits = await moves.stop(),
    idle = spare();
  await until(() => neighbour.has(commits) && control.has(commits), 20000);
  const [own, near, far, usual] = [
    Math.max(...sample.map((it) => it.slowest(storms))),
    neighbour.slowest(commits),
    stranger.slowest(commits),
    Math.max(control.slowest(commits), member.slowest(storms)),
  ];
  return {
    late: Math.max(own, near, far),
    control: usual,
    saw: `${WINDOWS} windows took ${seconds(own)}, a move of one row for another team took ${seconds(near)}, and an edit of another table ${seconds(far)}; ${seconds(usual)} with one window, and 2 s is promised (${idle})`,
  };
});
