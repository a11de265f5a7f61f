// A first sync loads its subquery's values at the priority of a live move, even when Postgres must scan for them. A few
// such requests therefore take all the connections that are kept for moves, and other users' moves on other tables wait
// behind them. That breaks the promise of 2 s for bystanders, while Postgres is up and no table is locked.
import { Postgres, sleep, until } from '../lib.mjs';
import { Engine, Follower, every, follow, run, seconds, spareCores } from './timing.mjs';

await run('first-syncs-take-the-moves-connections', async () => {
  const pg = new Postgres({ max_parallel_workers_per_gather: 0 }),
    db = await pg.database(
      'app',
      `
    CREATE TABLE tasks (id int PRIMARY KEY, project_id int); CREATE INDEX ON tasks (project_id);
    CREATE TABLE members (user_id int, project_id int, PRIMARY KEY (user_id, project_id));
    CREATE TABLE docs (id int PRIMARY KEY); CREATE TABLE visits (id int, org_id int, doc_id int);
    INSERT INTO tasks SELECT i, i FROM generate_series(1, 10000) i; INSERT INTO members VALUES (1, 1);
    INSERT INTO docs SELECT generate_series(1, 100);
    INSERT INTO visits SELECT i, i % 3, i % 100 FROM generate_series(1, 6000000) i;
    ALTER TABLE visits ADD PRIMARY KEY (id); CREATE INDEX ON visits (org_id); ANALYZE`,
    );
  const [engine, other] = await Promise.all(['tested', 'control'].map((name) => Engine.start(name, pg.url('app'))));
  const mine = { table: 'tasks', where: 'project_id IN (SELECT project_id FROM members WHERE user_id = 1)' };
  const [[bystander], [control]] = [await follow(engine, [mine]), await follow(other, [mine])],
    spare = spareCores();

  // The bystander is given a project of one task five times a second.
  const moves = every(200, db, (n) => `INSERT INTO members VALUES (1, ${n + 2})`),
    others = [];
  for (const org of [0, 1, 2]) {
    await sleep(300);
    others.push(
      new Follower(
        engine,
        { table: 'docs', where: `id IN (SELECT doc_id FROM visits WHERE org_id = ${org})` },
        { once: true },
      ),
    );
  }
  await until(() => others.every((f) => f.currentAt), 60000);
  const commits = await moves.stop(),
    idle = spare();
  await until(() => bystander.has(commits) && control.has(commits), 30000);
  const [late, usual] = [bystander.slowest(commits), control.slowest(commits)];
  return {
    late,
    control: usual,
    saw: `during three first syncs of other tables, a move of one row took ${seconds(late)}; ${seconds(usual)} on an engine without them, and 2 s is promised (${idle})`,
  };
});
