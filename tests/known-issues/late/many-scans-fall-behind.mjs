// 2,000 shapes that scan one table each test each of its 10,000 changes a second, on the engine's one thread, while the
// other cores are idle. It is a documented limit, but it breaks the promise of 2 s, and they need much longer than the
// load lasted to catch up (invariant 7). The control is one of those shapes alone on another engine. A keyed shape on
// the same table shows whether others suffer.
import { Postgres, until } from '../lib.mjs';
import { Engine, every, follow, load, range, run, seconds, spareCores } from './timing.mjs';

await run('many-scans-fall-behind', async () => {
  const pg = new Postgres(),
    db = await pg.database(
      'app',
      `CREATE TABLE tasks (id int PRIMARY KEY, title text, version int);
    INSERT INTO tasks SELECT i, md5(i::text), 0 FROM generate_series(1, 2000) i; INSERT INTO tasks VALUES (0, 'everybody', 0); ANALYZE`,
    );
  const scan = (i) => ({ table: 'tasks', where: `title LIKE '%word${i}%' OR title LIKE '%body'` });
  const [engine, other] = await Promise.all(['tested', 'control'].map((name) => Engine.start(name, pg.url('app'))));
  const [[keyed, ...scans], [control]] = [
      await follow(engine, [{ table: 'tasks', where: 'id = 0' }, ...range(2000).map(scan)]),
      await follow(other, [scan(0)]),
    ],
    spare = spareCores();

  const edits = every(1000, db, () => 'UPDATE tasks SET version = version + 1 WHERE id = 0');
  await load(
    pg,
    1000,
    10,
    'UPDATE tasks SET version = version + 1 WHERE id BETWEEN 1 + n % 200 * 10 AND 10 + n % 200 * 10',
  );
  const commits = await edits.stop();
  await until(() => [keyed, control, ...scans].every((it) => it.has(commits)), 90000, 250);
  const late = Math.max(...scans.map((it) => it.slowest(commits))),
    behind = scans.filter((it) => !it.has(commits)).length;
  return {
    late,
    control: control.slowest(commits),
    saw: `after a load of 10 s the slowest scan was ${seconds(late)} late and ${behind} had not caught up, and the keyed shape took ${seconds(keyed.slowest(commits))}; one scan alone took ${seconds(control.slowest(commits))}, and 2 s is promised (${spare()})`,
  };
});
