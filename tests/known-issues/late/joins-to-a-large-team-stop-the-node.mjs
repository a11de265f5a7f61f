// 150 users who each watch their newest 50 tasks are added to a team of 50,000 projects, one commit each. For every
// commit the engine lists all 50,000 groups again, in one step and under its lock, so the whole node stops and its
// memory grows by a gigabyte. That breaks the promise of 2 s for a bystander on another table, and invariants 3, 5 and
// 7. The control is one commit that adds 150 users.
import { Postgres, sleep, until } from '../lib.mjs';
import { Engine, commit, every, follow, range, run, seconds, spareCores } from './timing.mjs';

const USERS = Number(process.env.USERS ?? 150);
await run('joins-to-a-large-team-stop-the-node', async () => {
  const pg = new Postgres(),
    db = await pg.database(
      'app',
      `
    CREATE TABLE tasks (id int PRIMARY KEY, project_id int, rank int); CREATE INDEX ON tasks (project_id);
    CREATE TABLE team_projects (team_id int, project_id int, PRIMARY KEY (team_id, project_id));
    CREATE TABLE team_members (user_id int, team_id int, PRIMARY KEY (user_id, team_id));
    CREATE TABLE other (id int PRIMARY KEY, n int); INSERT INTO other VALUES (1, 0);
    INSERT INTO tasks SELECT i, i % 50000, hashint4(i) FROM generate_series(1, 100000) i;
    INSERT INTO team_projects SELECT 1, generate_series(0, 49999); INSERT INTO team_members VALUES (0, 1); ANALYZE`,
    );
  const user = (id) => ({
    table: 'tasks',
    where: `project_id IN (SELECT project_id FROM team_projects WHERE team_id IN (SELECT team_id FROM team_members WHERE user_id = ${id}))`,
    order_by: 'rank DESC',
    limit: 50,
  });
  const engine = await Engine.start('tested', pg.url('app')),
    writer = await pg.connect('app');
  // User 0 is in the team already, so all of its rows are in the store and sorted.
  const [bystander] = await follow(engine, [{ table: 'other' }, user(0)]),
    users = await follow(engine, range(2 * USERS, 1).map(user));

  async function phase(first, join) {
    const edits = every(50, writer, () => 'UPDATE other SET n = n + 1'),
      spare = spareCores(),
      joins = await join(range(USERS, first));
    await until(() => joins.every((it, i) => users[first - 1 + i].has([it])), 90000);
    await sleep(500);
    const commits = await edits.stop(),
      idle = spare();
    await until(() => bystander.has(commits), 20000);
    return {
      bystander: bystander.slowest(commits),
      own: Math.max(...joins.map((it, i) => users[first - 1 + i].slowest([it]))),
      memory: engine.memory('VmHWM'),
      idle,
    };
  }
  const together = await phase(1, async (ids) => {
    const all = await commit(db, `INSERT INTO team_members SELECT unnest('{${ids}}'::int[]), 1`);
    return ids.map(() => all);
  });
  const apart = await phase(1 + USERS, async (ids) => {
    const joins = [];
    for (const id of ids) joins.push(await commit(db, `INSERT INTO team_members VALUES (${id}, 1)`));
    return joins;
  });
  const say = (it) =>
    `a bystander on another table waited ${seconds(it.bystander)}, the users ${seconds(it.own)}, and memory peaked at ${it.memory} MiB`;
  return {
    late: Math.max(apart.bystander, apart.own),
    control: together.bystander,
    saw: `with ${USERS} commits ${say(apart)}; with one commit ${say(together)}; 2 s is promised (${apart.idle})`,
  };
});
