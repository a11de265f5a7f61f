// One transaction updates 2.5 million rows that nobody subscribes to. Postgres has streamed them to the engine before
// the commit, but the engine broadcasts and stores them only afterwards, and every later commit waits for that. It is a
// documented limit, but it breaks the promise of 2 s for clients whom the transaction does not concern. The control is
// an engine on the same log that does not sync that table.
import { Postgres, sleep, until } from '../lib.mjs';
import { Engine, commit, every, follow, load, run, seconds, spareCores } from './timing.mjs';

const ROWS = Number(process.env.ROWS ?? 2.5e6);
await run('large-transaction-delays-everybody', async () => {
  const pg = new Postgres({ shared_buffers: '1GB', full_page_writes: 'off', autovacuum: 'off' }),
    db = await pg.database(
      'app',
      `
    CREATE TABLE tasks (id int, project_id int, assignee_id int, version int, title text);
    CREATE TABLE members (user_id int, project_id int, PRIMARY KEY (user_id, project_id));
    CREATE TABLE other (id int PRIMARY KEY, n int); INSERT INTO other VALUES (1, 0); INSERT INTO members VALUES (1, -1), (2, -2);
    INSERT INTO tasks SELECT i, i / 100, i % 50000, 0, repeat(md5(i::text), 6) FROM generate_series(-10000, ${ROWS}) i;
    ALTER TABLE tasks ADD PRIMARY KEY (id); CREATE INDEX ON tasks (project_id); CREATE INDEX ON tasks (assignee_id); ANALYZE`,
    );
  const [engine, other] = await Promise.all(['tested', 'control'].map((name) => Engine.start(name, pg.url('app')))),
    user = (id) => ({ table: 'tasks', where: `project_id IN (SELECT project_id FROM members WHERE user_id = ${id})` });
  const [edited, moved] = await follow(engine, [
      { table: 'other' },
      user(1),
      user(2),
      { table: 'tasks', where: 'assignee_id = -5' },
    ]),
    [apart] = await follow(other, [{ table: 'other' }]),
    spare = spareCores();

  // Every 100 ms one client's row is edited, and another gains or loses a project that is in the store.
  const ticks = every(
    100,
    await pg.connect('app'),
    (n) =>
      `UPDATE other SET n = n + 1; ${n % 2 ? 'DELETE FROM members WHERE (user_id, project_id) = (1, -2)' : 'INSERT INTO members VALUES (1, -2)'}`,
  );
  load(pg, 5000, 120, 'UPDATE tasks SET title = md5(n::text) WHERE id = -1000 - n % 9000');
  await db.query('SET statement_timeout = 0');
  await commit(db, 'UPDATE tasks SET version = 1 WHERE id > 0');
  await sleep(8000);
  const commits = await ticks.stop(),
    idle = spare();
  await until(() => [edited, moved, apart].every((it) => it.has(commits)), 40000);
  const [edit, move, control] = [edited, moved, apart].map((it) => it.slowest(commits));
  return {
    late: Math.max(edit, move),
    control,
    saw: `behind ${ROWS} rows that concern nobody, an edit of another table took ${seconds(edit)} and a move ${seconds(move)}; ${seconds(control)} on an engine that does not sync them, and 2 s is promised (${idle})`,
  };
});
