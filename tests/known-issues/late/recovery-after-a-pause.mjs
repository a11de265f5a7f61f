// The engine is paused for 30 s while a large subquery changes all the time, and the load then goes on. Once it runs
// again, it should gain on the log quickly (invariant 7), and changes that are committed from then on should arrive
// within 2 s of when Postgres can send them. The controls are the same clients before the pause, and the time that
// Postgres alone takes to decode the backlog.
import { Postgres, sleep, until } from '../lib.mjs';
import { Engine, every, follow, load, range, run, seconds, spareCores } from './timing.mjs';

await run('recovery-after-a-pause', async () => {
  const pg = new Postgres(),
    db = await pg.database(
      'app',
      `
    CREATE TABLE tasks (id int PRIMARY KEY, project_id int, assignee_id int, version int); CREATE INDEX ON tasks (project_id); CREATE INDEX ON tasks (assignee_id);
    CREATE TABLE team_projects (team_id int, project_id int, PRIMARY KEY (team_id, project_id));
    CREATE TABLE team_members (user_id int, team_id int, PRIMARY KEY (user_id, team_id));
    CREATE TABLE other (id int PRIMARY KEY, n int); INSERT INTO other VALUES (1, 0);
    INSERT INTO tasks SELECT i, i % 50000, i / 10, 0 FROM generate_series(0, 499999) i;
    INSERT INTO team_projects SELECT 1, generate_series(0, 49999); INSERT INTO team_members SELECT generate_series(0, 4999), 1; ANALYZE`,
    );
  const user = (id) => ({
    table: 'tasks',
    where: `assignee_id = ${id} AND project_id IN (SELECT project_id FROM team_projects WHERE team_id IN (SELECT team_id FROM team_members WHERE user_id = ${id}))`,
  });
  const engine = await Engine.start('tested', pg.url('app')),
    admin = await pg.connect('app');
  const [stranger, ...users] = await follow(engine, [{ table: 'other' }, ...range(5000).map(user)]),
    sample = users.slice(0, 20);

  // 15,000 edits a second, of which a tenth concern somebody. 20,000 projects with no tasks enter or leave the team
  // each second.
  const loads = [
    ...range(3).map((i) =>
      load(
        pg,
        5000,
        60,
        `UPDATE tasks SET version = version + 1 WHERE id = 200 + (n::bigint * 7919 % 166000) * 3 + ${i}`,
      ),
    ),
    load(
      pg,
      100,
      60,
      'IF n % 2 = 0 THEN INSERT INTO team_projects SELECT 1, generate_series(1e6::int + n * 100, 1e6::int + n * 100 + 199); ELSE DELETE FROM team_projects WHERE team_id = 1 AND project_id BETWEEN 1e6::int + (n - 1) * 100 AND 1e6::int + n * 100 + 99; END IF',
    ),
  ];
  const edits = every(
    250,
    db,
    () => 'UPDATE other SET n = n + 1; UPDATE tasks SET version = version + 1 WHERE id < 200 AND id % 10 = 0',
  );
  await sleep(6000);
  const before = edits.commits.slice(0, -9),
    control = Math.max(...sample.map((it) => it.slowest(before)));
  await admin.query(`CREATE PUBLICATION bare FOR TABLES IN SCHEMA public`);
  await admin.query(`SELECT pg_create_logical_replication_slot('bare', 'pgoutput')`);
  engine.signal('SIGSTOP');
  await sleep(30000);
  const end = await admin.one('SELECT pg_current_wal_lsn()');
  engine.signal('SIGCONT');
  const resumed = Date.now(),
    spare = spareCores(),
    rates = await Promise.all(loads),
    idle = spare(),
    commits = (await edits.stop()).filter((it) => it.at > resumed);
  await until(() => [stranger, ...sample].every((it) => it.has(commits)), 60000);
  const began = Date.now();
  await admin.query(
    `SELECT count(*) FROM pg_logical_slot_peek_binary_changes('bare', '${end}', NULL, 'proto_version', '1', 'publication_names', 'bare')`,
  );
  const decoding = Date.now() - began,
    late = Math.max(...sample.map((it) => it.slowest(commits))),
    lastLate = commits.findLast((commit) => sample.some((it) => it.slowest([commit]) > 2000));
  return {
    wrong: late > decoding + 2000,
    control,
    saw: `of the commits after the pause, the slowest took ${seconds(late)} for users and ${seconds(stranger.slowest(commits))} on another table, and those of the first ${seconds((lastLate?.at ?? resumed) - resumed)} were late; ${seconds(control)} before the pause; Postgres alone needs ${seconds(decoding)} to decode the backlog, and 2 s more would be right (${rates.reduce((a, b) => a + b)} commits/s, ${idle})`,
  };
});
