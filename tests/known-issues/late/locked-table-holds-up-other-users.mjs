// While a table is locked, one user's move must wait for Postgres, which is documented. But it also stops users whose
// rows are all in the store and who need nothing from Postgres, for as long as the lock lasts. That breaks the promise
// of 2 s, which excuses only a move that must read Postgres. The control is the same user on an engine without the
// first.
import { Postgres, sleep, until } from '../lib.mjs';
import { Engine, commit, every, follow, run, seconds, spareCores } from './timing.mjs';

await run('locked-table-holds-up-other-users', async () => {
  const pg = new Postgres(),
    db = await pg.database(
      'app',
      `
    CREATE TABLE tasks (id int PRIMARY KEY, project_id int, n int); CREATE INDEX ON tasks (project_id);
    CREATE TABLE team_projects (team_id int, project_id int, PRIMARY KEY (team_id, project_id));
    CREATE TABLE team_members (user_id int, team_id int, PRIMARY KEY (user_id, team_id));
    INSERT INTO tasks SELECT i, i, 0 FROM generate_series(1, 10000) i;
    INSERT INTO team_projects SELECT i, i FROM generate_series(1, 10000) i;
    INSERT INTO team_members VALUES (1, 1), (2, 2), (2, 3), (3, 2), (3, 3); ANALYZE`,
    );
  const user = (id) => ({
    table: 'tasks',
    where: `project_id IN (SELECT project_id FROM team_projects WHERE team_id IN (SELECT team_id FROM team_members WHERE user_id = ${id}))`,
  });
  const [engine, other] = await Promise.all(['tested', 'control'].map((name) => Engine.start(name, pg.url('app'))));
  // User 2 is on both engines. User 1 is only on the first. User 3 keeps teams 2 and 3 in memory.
  const [[, bystander], [control]] = [await follow(engine, [1, 2, 3].map(user)), await follow(other, [2, 3].map(user))];
  const [locker, writer] = [await pg.connect('app'), await pg.connect('app')],
    spare = spareCores();

  await locker.query('BEGIN; LOCK TABLE team_projects'); // as a migration or VACUUM FULL does
  await commit(db, 'INSERT INTO team_members VALUES (1, 77)'); // user 1 joins a team that nobody has read
  await sleep(200);
  const revoked = await commit(db, 'DELETE FROM team_members WHERE user_id = 2 AND team_id = 3'); // user 2 loses a team
  const edits = every(100, writer, () => 'UPDATE tasks SET n = n + 1 WHERE id = 2');
  await sleep(12000);
  await locker.query('COMMIT');
  const commits = [revoked, ...(await edits.stop())],
    idle = spare();
  await until(() => bystander.has(commits) && control.has(commits), 30000);
  const [late, usual] = [bystander.slowest(commits), control.slowest(commits)];
  return {
    late,
    control: usual,
    saw: `under a lock of 12 s, a user who needed nothing from Postgres got a revocation and edits ${seconds(late)} late because another user was waiting; ${seconds(usual)} without that other user, and 2 s is promised (${idle})`,
  };
});
