// Eight clients each have a window over a subquery of a million values, behind a guard that is shut. One commit opens
// it. The engine lists each window's million groups in one step under its lock, and nothing else on the node is
// delivered meanwhile. That breaks the promise of 2 s for a bystander on another table. The control is the same
// bystander on an engine without those clients.
import { Postgres, until } from '../lib.mjs';
import { Engine, every, follow, range, run, seconds, spareCores } from './timing.mjs';

await run('guard-over-a-large-subquery-stops-the-node', async () => {
  const pg = new Postgres({ shared_buffers: '1GB' }),
    db = await pg.database(
      'app',
      `
    CREATE TABLE other (id int PRIMARY KEY, n int); INSERT INTO other VALUES (1, 0);
    CREATE TABLE flags (id int PRIMARY KEY, is_on bool); INSERT INTO flags VALUES (1, false);
    CREATE TABLE docs (id int, rank int, a int, b int, c int); INSERT INTO docs SELECT i, hashint4(i), 0, 0, 0 FROM generate_series(1, 3000000) i;
    CREATE TABLE grants (user_id int, doc_id int); INSERT INTO grants SELECT 1, generate_series(1, 1000000);
    ALTER TABLE docs ADD PRIMARY KEY (id); ALTER TABLE grants ADD PRIMARY KEY (user_id, doc_id); ANALYZE`,
    );
  const [engine, other] = await Promise.all(['tested', 'control'].map((name) => Engine.start(name, pg.url('app'))));
  // The windows differ only in their columns.
  const windows = range(8).map((i) => ({
    table: 'docs',
    where: 'id IN (SELECT doc_id FROM grants WHERE user_id = 1) AND EXISTS (SELECT 1 FROM flags WHERE id = 1 AND is_on)',
    order_by: 'rank',
    limit: 20,
    columns: ['id', 'rank', ...['a', 'b', 'c'].filter((_, bit) => (i >> bit) & 1)].join(),
  }));
  await follow(engine, windows);
  const [[bystander], [control]] = [
      await follow(engine, [{ table: 'other' }]),
      await follow(other, [{ table: 'other' }]),
    ],
    spare = spareCores();

  await db.query('UPDATE flags SET is_on = true');
  const edits = every(50, db, () => 'UPDATE other SET n = n + 1');
  await until(() => bystander.slowest(edits.commits) > 5000, 15000, 250);
  const commits = await edits.stop(),
    idle = spare();
  await until(() => control.has(commits), 30000);
  const [late, usual] = [bystander.slowest(commits), control.slowest(commits)];
  return {
    late,
    control: usual,
    saw: `after a guard opened for 8 windows over a million values, an edit of another table took ${seconds(late)} or more; ${seconds(usual)} on an engine without them, and 2 s is promised (${idle})`,
  };
});
