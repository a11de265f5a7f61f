// A live window gains a project of 30,000 tasks, which the store has but has not sorted. Any read that scans over 4 MB
// loses its priority, and joins one queue with every first sync that needs a sort. So a wave of new windows, or one
// user's subsets, delays the live client for as long as that queue lasts. Nothing has failed, so this breaks promise 4
// (2 s). The controls are the same move with no wave, and a small move during the wave.
import { Postgres, Node, Client, rng, sleep, until } from '../lib.mjs';

const name = 'move-queues-behind-first-syncs-sorts',
  WAVE = 96;
const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
process.on('uncaughtException', (error) => end(2, `set-up failed: ${error.stack}`));

const pg = new Postgres(),
  db = await pg.database(
    'app',
    `
  CREATE TABLE member (usr int, project int, PRIMARY KEY (usr, project));
  CREATE TABLE task (id int NOT NULL, project int, a int, b int, c int, d int, e int, f int, title text);
  INSERT INTO task SELECT i, CASE WHEN i <= 30000 THEN 1 WHEN i <= 60000 THEN 2 WHEN i <= 80000 THEN i ELSE 3 END, i % 7, i % 11, i % 13, i % 17, i % 19, i % 23, repeat(md5(i::text), 6)
    FROM generate_series(1, 480000) i;
  ALTER TABLE task ADD PRIMARY KEY (id); CREATE INDEX ON task (project); ANALYZE`,
  );
const node = new Node('node', pg.url('app'));
if (!(await node.healthy())) end(2, node.tail());
// The rows are resident beforehand, so Postgres plays no part.
for (const project of [1, 2, 3, 70000])
  if (
    !(await until(
      async () => (await node.shape({ table: 'task', where: `project = ${project}` }, 60000)).status === 200,
      60000,
    ))
  )
    end(2, 'a first sync failed');
const live = (user, order_by) =>
  new Client(
    { table: 'task', where: `project IN (SELECT project FROM member WHERE usr = ${user})`, order_by, limit: 1 },
    [node],
    { random: rng(user) },
  );
const clients = [live(0, 'a'), live(1, 'b'), live(2, 'c')];
if (!(await until(() => clients.every((client) => client.since), 20000))) end(2, 'the live clients did not start');

async function join(user, project) {
  await db.query(`INSERT INTO member VALUES (${user}, ${project})`);
  const committed = Date.now();
  return [until(() => clients[user].rows.size === 1, 20000, 5).then(() => Date.now() - committed)];
}

const alone = await (await join(0, 1))[0];

// Other clients open windows on project 3, each in an order of its own.
const columns = [...'abcdef'],
  orders = columns.flatMap((x) =>
    columns
      .filter((y) => y !== x)
      .flatMap((y) => [`${x}, ${y}`, `${x} DESC, ${y}`, `${x}, ${y} DESC`, `${x} DESC, ${y} DESC`]),
  );
for (const order_by of orders.slice(0, WAVE))
  node.shape({ table: 'task', where: 'project = 3', order_by, limit: 10 }, 100000).catch(() => {});
await sleep(1500);
const [[first], [second]] = [await join(2, 70000), await join(1, 2)],
  [small, victim] = await Promise.all([first, second]);
if (Math.max(alone, small) > 1500) end(2, `the machine is too busy: the controls took ${alone} and ${small} ms`);
if (victim > 2000)
  end(
    1,
    `FAIL ${name}: during ${WAVE} first syncs on another project, a move reached a live window after ${victim < 20000 ? victim : 'more than 20000'} ms. The same move took ${alone} ms before them, and a small move took ${small} ms during them`,
  );
end(0, `ok ${name} (${victim} ms)`);
