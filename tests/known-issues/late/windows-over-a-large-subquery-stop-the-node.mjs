// Eight clients each open a window of 20 rows over a subquery of a million values. For each read the engine lists and
// sorts all million groups in one step under its lock, several times for each window, and nothing else on the node is
// delivered meanwhile. That breaks the promise of 2 s for a bystander on another table. The control is the same
// bystander on an engine without those clients.
import { Postgres, until } from '../lib.mjs';
import { Engine, Follower, every, follow, range, run, seconds, spareCores } from './timing.mjs';

await run('windows-over-a-large-subquery-stop-the-node', async () => {
  const pg = new Postgres({ shared_buffers: '1GB' }),
    db = await pg.database(
      'app',
      `
    CREATE TABLE other (id int PRIMARY KEY, n int); INSERT INTO other VALUES (1, 0);
    CREATE TABLE docs (id int, rank int, a int, b int, c int); INSERT INTO docs SELECT i, hashint4(i), 0, 0, 0 FROM generate_series(1, 3000000) i;
    CREATE TABLE grants (user_id int, doc_id int); INSERT INTO grants SELECT 1, generate_series(1, 1000000);
    ALTER TABLE docs ADD PRIMARY KEY (id); ALTER TABLE grants ADD PRIMARY KEY (user_id, doc_id); ANALYZE`,
    );
  const [engine, other] = await Promise.all(['tested', 'control'].map((name) => Engine.start(name, pg.url('app'))));
  const [[bystander], [control]] = [
      await follow(engine, [{ table: 'other' }]),
      await follow(other, [{ table: 'other' }]),
    ],
    spare = spareCores();

  // The windows differ only in their columns.
  const edits = every(50, db, () => 'UPDATE other SET n = n + 1');
  const windows = range(8).map(
    (i) =>
      new Follower(
        engine,
        {
          table: 'docs',
          where: 'id IN (SELECT doc_id FROM grants WHERE user_id = 1)',
          order_by: 'rank',
          limit: 20,
          columns: ['id', 'rank', ...['a', 'b', 'c'].filter((_, bit) => (i >> bit) & 1)].join(),
        },
        { once: true },
      ),
  );
  await until(() => windows.every((it) => it.currentAt) || bystander.slowest(edits.commits) > 5000, 35000, 250);
  const commits = await edits.stop(),
    idle = spare();
  await until(() => bystander.has(commits) && control.has(commits), 30000);
  const [late, usual] = [bystander.slowest(commits), control.slowest(commits)];
  return {
    late,
    control: usual,
    saw: `while 8 windows over a million values had their first sync (${windows.filter((it) => it.currentAt).length} finished), an edit of another table took ${seconds(late)}; ${seconds(usual)} on an engine without them, and 2 s is promised (${idle})`,
  };
});
