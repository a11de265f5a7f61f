// A plan may have 128 moves under way. While a table is locked, one user's moves that must wait for Postgres use them
// all up, and then every other user of the plan stops at their next move, even one whose rows are in the store. That
// breaks the promise of 2 s for clients who need nothing from Postgres. The control is the same client on an engine
// without the first user.
import { Postgres, sleep, until } from '../lib.mjs';
import { Engine, commit, follow, range, run, seconds, spareCores } from './timing.mjs';

await run('locked-table-uses-up-the-moves', async () => {
  const pg = new Postgres(),
    db = await pg.database(
      'app',
      `
    CREATE TABLE tasks (id int PRIMARY KEY, project_id int); CREATE INDEX ON tasks (project_id); INSERT INTO tasks SELECT i, i FROM generate_series(1, 10000) i;
    CREATE TABLE members (user_id int, project_id int, PRIMARY KEY (user_id, project_id)); INSERT INTO members VALUES (1, 1), (2, 2), (2, 3); ANALYZE`,
    );
  const user = (id) => ({
    table: 'tasks',
    where: `project_id IN (SELECT project_id FROM members WHERE user_id = ${id})`,
  });
  const [engine, other] = await Promise.all(['tested', 'control'].map((name) => Engine.start(name, pg.url('app'))));
  const [[, bystander], [control]] = [await follow(engine, [1, 2].map(user)), await follow(other, [user(2)])],
    locker = await pg.connect('app'),
    spare = spareCores();

  await locker.query('BEGIN; LOCK TABLE tasks'); // as a migration or VACUUM FULL does
  for (const project of range(200, 100)) {
    await commit(db, `INSERT INTO members VALUES (1, ${project})`);
    await sleep(10);
  } // projects that nobody has read
  const commits = [await commit(db, 'DELETE FROM members WHERE (user_id, project_id) = (2, 3)')];
  await sleep(8000);
  await locker.query('COMMIT');
  const idle = spare();
  await until(() => bystander.has(commits) && control.has(commits), 30000);
  const [late, usual] = [bystander.slowest(commits), control.slowest(commits)];
  return {
    late,
    control: usual,
    saw: `with 8 s of a lock to go, a revocation of rows that were in the store took ${seconds(late)} because of another user's moves; ${seconds(usual)} without that user, and 2 s is promised (${idle})`,
  };
});
