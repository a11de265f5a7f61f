// In on-demand mode (log=changes_only) a client holds only some rows, but by default an update carries only the changed
// columns. TanStack DB drops such an update of a row that it lacks, so a row that comes to match a query never appears.
// That is a silently wrong subset. docs/subsets.md tells users to set replica: 'full', which is the control.
import { Node, Postgres, sleep, until } from '../lib.mjs';
import { libraries, need, verdict } from './support.mjs';

const [{ createCollection, createLiveQueryCollection, eq }, { electricCollectionOptions }] = await libraries(
  '@tanstack/db',
  '@tanstack/electric-db-collection',
);

const pg = new Postgres(),
  db = await pg.database(
    'app',
    `CREATE TABLE tasks (id int PRIMARY KEY, project int, title text); INSERT INTO tasks VALUES (1, 7, 'one'), (2, 8, 'two')`,
  );
const node = new Node('node', pg.url('app'));
need(await node.healthy(), node.tail());

function open(params) {
  const client = {},
    shapeOptions = {
      url: `http://127.0.0.1:${node.port}/v1/shape`,
      params: { table: 'tasks', ...params },
      onError: (error) => void (client.error = error),
    };
  const tasks = createCollection(
    electricCollectionOptions({ syncMode: 'on-demand', getKey: (task) => task.id, shapeOptions }),
  );
  const query = createLiveQueryCollection((q) => q.from({ task: tasks }).where(({ task }) => eq(task.project, 7)));
  query.subscribeChanges(() => {});
  return Object.assign(client, {
    query,
    titles: () =>
      query.toArray
        .map((task) => task.title)
        .sort()
        .join(),
  });
}

const [control, plain] = [open({ replica: 'full' }), open({})];
need(
  await until(() => control.titles() === 'one' && (plain.titles() === 'one' || plain.error), 20000),
  'the first subsets',
);
if (plain.error?.status === 400) verdict([]); // A clear refusal is right too.
await sleep(1000);
await db.query('UPDATE tasks SET project = 7 WHERE id = 2');
need(await until(() => control.titles() === 'one,two', 10000), 'the control missed the row too');
verdict([
  !(await until(() => plain.titles() === 'one,two', 5000)) &&
    `5 s after a task moved into project 7, the query is ${plain.query.status} with '${plain.titles()}'. Postgres has 'one,two'`,
]);
