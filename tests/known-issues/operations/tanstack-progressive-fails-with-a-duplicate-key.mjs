// In progressive mode TanStack DB inserts each subset's rows as they come, and the engine reads each subset at the
// newest position. If two overlap and a row changes between them, the second query fails with a duplicate key, and it
// stays failed after the first sync has ended. docs/subsets.md admits this, and also says that progressive mode works
// unmodified.
import { Node, Postgres, sleep, until } from '../lib.mjs';
import { libraries, need, verdict } from './support.mjs';

const [{ createCollection, createLiveQueryCollection, eq, lt }, { electricCollectionOptions }] = await libraries(
  '@tanstack/db',
  '@tanstack/electric-db-collection',
);
process.removeAllListeners('unhandledRejection').on('unhandledRejection', () => {});
console.error = () => {};

const pg = new Postgres(),
  db = await pg.database(
    'app',
    `CREATE TABLE tasks (id int PRIMARY KEY, project int, title text); INSERT INTO tasks SELECT n, n % 10, 'old' FROM generate_series(1, 2000) n`,
  );
const node = new Node('node', pg.url('app'), ['--page-bytes', '16KiB']);
need(await node.healthy(), node.tail());

async function open(name, between) {
  let release;
  const held = new Promise((resolve) => (release = resolve)),
    subsets = [];
  // The first sync's second page is slow, as any large first sync is.
  const fetchClient = async (url, init) => {
    const query = new URL(url).searchParams;
    if (query.has('subset__where')) subsets.push(query.get('offset'));
    else if (query.get('offset') !== '-1') await held;
    return fetch(url, init);
  };
  const shapeOptions = {
    url: `http://127.0.0.1:${node.port}/v1/shape`,
    params: { table: 'tasks', replica: 'full', name },
    fetchClient,
    onError: () => ({}),
  };
  const tasks = createCollection(
    electricCollectionOptions({ syncMode: 'progressive', getKey: (task) => task.id, shapeOptions }),
  );
  const query = (where) => {
    const q = createLiveQueryCollection((q) => q.from({ task: tasks }).where(({ task }) => where(task)));
    q.subscribeChanges(() => {});
    return q;
  };
  const first = query((task) => lt(task.id, 5));
  need(await until(() => first.size === 4, 15000), 'the first subset');
  await between();
  await sleep(1000);
  const second = query((task) => eq(task.project, 1));
  await sleep(2000);
  release();
  need(await until(() => tasks.size === 2000, 15000), 'the first sync');
  await db.query(`UPDATE tasks SET title = '${name}' WHERE id = 11`);
  const isRight = await until(
    () => second.status === 'ready' && second.size === 200 && second.toArray.some((task) => task.title === name),
    5000,
  );
  console.log(`${name}: the subsets were sent with the offsets ${subsets.map((offset) => offset.slice(0, 14))}`);
  return (
    !isRight &&
    `5 s after the first sync ended, the second query has the status ${second.status} and ${second.size} rows. Postgres has 200`
  );
}

need(!(await open('control', () => {})), 'the control failed');
verdict([await open('changed', () => db.query(`UPDATE tasks SET title = 'new' WHERE id = 1`))]);
