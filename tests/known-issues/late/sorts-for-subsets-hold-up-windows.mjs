// A live window that needs a long read is put in the store's queue for scans, which has 4 turns and no priorities. Any
// client's ordered subsets of another table can hold those turns for as long as they take to sort, and the window stops
// meanwhile. That breaks the promise of 2 s for a bystander. The control is the same window on an engine without those
// subsets.
import { Postgres, sleep, until } from '../lib.mjs';
import { Engine, commit, follow, range, run, seconds, spareCores } from './timing.mjs';

await run('sorts-for-subsets-hold-up-windows', async () => {
  const pg = new Postgres(),
    db = await pg.database(
      'app',
      `
    CREATE TABLE tasks (id int PRIMARY KEY, project_id int, rank int, body text); CREATE INDEX ON tasks (project_id);
    CREATE TABLE members (user_id int, project_id int, PRIMARY KEY (user_id, project_id));
    CREATE TABLE events (id int, a int, b int, c int, d int);
    INSERT INTO tasks SELECT i, i / 20000, i, repeat('x', 250) FROM generate_series(0, 59999) i; INSERT INTO members VALUES (1, 0);
    INSERT INTO events SELECT i, hashint4(i), hashint4(i + 1), hashint4(i + 2), hashint4(i + 3) FROM generate_series(1, 1500000) i;
    ALTER TABLE events ADD PRIMARY KEY (id); ANALYZE`,
    );
  const [engine, other] = await Promise.all(['tested', 'control'].map((name) => Engine.start(name, pg.url('app'))));
  const mine = {
    table: 'tasks',
    where: 'project_id IN (SELECT project_id FROM members WHERE user_id = 1)',
    order_by: 'rank DESC',
    limit: 50,
  };
  const [[bystander], [control]] = [await follow(engine, [mine]), await follow(other, [mine])];
  const start = await engine.shape({ table: 'events', offset: 'now', log: 'changes_only' });
  const subset = (order) =>
    engine.shape(
      {
        table: 'events',
        log: 'changes_only',
        handle: start.headers.get('electric-handle'),
        offset: start.headers.get('electric-offset'),
        subset__order_by: order,
        subset__limit: 20,
      },
      90000,
    );
  if (!(await until(async () => (await subset('a')).status === 200, 60000))) throw new Error('the first subset failed');

  // One client asks for the first 20 events in 12 other orders. The bystander is then given a project of 20,000 tasks.
  const spare = spareCores(),
    orders = range(12).map((i) => `${'abcd'[i % 4]} ${i < 4 ? 'DESC' : ''}, ${'abcd'[(i + 1 + (i >> 3)) % 4]}`);
  const subsets = Promise.all(orders.map((order) => subset(order).catch(() => {})));
  await sleep(700);
  const commits = [await commit(db, 'INSERT INTO members VALUES (1, 1)')];
  await until(() => bystander.has(commits) && control.has(commits), 60000);
  const [late, usual, idle] = [bystander.slowest(commits), control.slowest(commits), spare()];
  await subsets;
  return {
    late,
    control: usual,
    saw: `while one client asked for 12 subsets of another table, a window of 50 got a move ${seconds(late)} after its commit; ${seconds(usual)} on an engine without them, and 2 s is promised (${idle})`,
  };
});
