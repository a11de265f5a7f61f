// A count with a search shows no rows for as long as very large moves come faster than its first sync.
//
// Promise: B4. Trigger: 150,000 of its user's 500,000 tasks enter or leave each second. Control: one such move at a time.
// Cause: on a channel, an aggregate refetches after 4 MiB of pages in one transaction (crates/serve/src/feed.rs), and the next
// move has begun before its first sync has ended.
import WebSocket from 'ws';
import { Postgres, env, sleep, until } from '../lib.mjs';
import { Guarded, broken, token, verdict } from '../common.mjs';
const { createClient } = await import(`${env.SHAREDVIEW_CLIENT}/dist/index.js`);

const MOVES = 30,
  postgres = new Postgres({ fsync: 'off' }),
  db = await postgres.database(
    'app',
    `CREATE TABLE members (user_id text, team_id int, PRIMARY KEY (user_id, team_id)); INSERT INTO members VALUES ('ada', 0), ('ada', 1);
  CREATE TABLE tasks (id int PRIMARY KEY, team_id int NOT NULL, title text NOT NULL);
  INSERT INTO tasks SELECT n, (n <= 150000)::int, 'Polish ' || n % 7 || repeat('x', 200) FROM generate_series(1, 500000) n;
  CREATE INDEX ON tasks (team_id); ANALYZE`,
  );
const shapes = `limits.source_bytes_per_user = "256MiB"
[shapes.tasks]
table = "tasks"
where = "team_id IN (SELECT team_id FROM members WHERE user_id = $1)"
params = [{ claim = "sub" }]
`;
const node = await new Guarded('node', postgres.url('app'), shapes).ready(),
  client = createClient({ url: node.url, token: token('ada'), WebSocket }),
  count = client.query('tasks', { where: 'title ILIKE $1', values: ['%h 3%'], select: { n: 'count(*)' } });
await count.ready;

const move = (n) => db.query(n % 2 ? `INSERT INTO members VALUES ('ada', 1)` : 'DELETE FROM members WHERE team_id = 1');
async function settles() {
  const truth = await db.one(`SELECT count(*) FROM tasks JOIN members USING (team_id) WHERE title LIKE 'Polish 3%'`);
  if (!(await until(() => Number(count.rows[0]?.n) === Number(truth), 60000))) broken('the count did not settle');
}
for (const n of [0, 1]) await move(n).then(settles);

let changes = 0,
  last = count.rows[0].n;
setInterval(() => {
  const shown = count.rows[0]?.n ?? last;
  if (shown !== last) changes++;
  last = shown;
}, 10);
for (let n = 0; n < MOVES; n++) await move(n).then(() => sleep(1000));
await settles();
verdict(changes < MOVES / 3 && `the count changed ${changes} times in ${MOVES} moves`);
