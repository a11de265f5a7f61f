// A subquery divides by a column of a joined table. A row with a zero there is written for a team that none of our
// users is in, so the join guards the division: Postgres answers every user's query, and so does a first sync. But
// every live client of the query gets a 400, which stops it for good, and its offset gets a 400 even after the row is
// gone. That breaks "a guard always protects an expression" (docs/queries.md), and "a client that reconnects gets
// exactly the changes it missed, or a refetch".
import { Postgres, Node, sleep } from '../lib.mjs';

const NAME = 'strangers-row-fails-a-guarded-subquery';
const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
process.on('uncaughtException', (e) => end(2, `set-up failed: ${e.stack}`));

const pg = new Postgres(),
  db = await pg.database(
    'app',
    `
  CREATE TABLE teams (id int PRIMARY KEY, budget int, seats int);
  CREATE TABLE members (user_id int, team_id int, PRIMARY KEY (user_id, team_id));
  CREATE TABLE tasks (id int PRIMARY KEY, team_id int, title text); CREATE INDEX ON tasks (team_id);
  INSERT INTO teams SELECT i, 100, 5 FROM generate_series(1, 5000) i; INSERT INTO members SELECT i, i FROM generate_series(1, 5000) i;
  INSERT INTO tasks SELECT i, i, 'new' FROM generate_series(1, 5000) i; ANALYZE`,
  );
const node = new Node('node', pg.url('app'));
if (!(await node.healthy())) end(2, `set-up failed: ${node.tail()}`);
const filters = [
  `team_id IN (SELECT m.team_id FROM members m JOIN teams t ON t.id = m.team_id WHERE m.user_id = $1 AND t.budget / t.seats > 10)`,
  // In a CASE, SQL itself promises that the other branch is not evaluated.
  `team_id = $1 AND CASE WHEN title IS NOT NULL THEN true ELSE team_id IN (SELECT id FROM teams WHERE budget / seats > 10) END`,
];
const clients = filters.flatMap((where) => [1, 2, 3].map((user) => ({ where, user, at: {} })));

async function ask(client, at = client.at) {
  const r = await node.shape({ table: 'tasks', where: client.where, 'params[1]': client.user, ...at });
  if (r.status === 200)
    Object.assign(at, { offset: r.headers.get('electric-offset'), handle: r.headers.get('electric-handle') });
  if (r.status === 409) {
    delete at.offset;
    delete at.handle;
    return ask(client, at);
  }
  return r;
}

// Commits the statement, and then a new title for each user's task. Returns how many clients did not get their title.
async function after(sql, title) {
  await db.query(sql);
  await db.query(`UPDATE tasks SET title = '${title}' WHERE id <= 3`);
  await sleep(1500);
  let failed = 0,
    last = '';
  for (const client of clients) {
    const right = await db.query(`SELECT title FROM tasks WHERE ${client.where}`, [client.user]),
      fresh = await ask(client, {});
    if (right.rows[0]?.title !== title) end(2, 'set-up failed: Postgres has another answer');
    const r = await ask(client);
    if (!r.text.includes(title)) {
      failed++;
      last = `${r.status} ${r.text}, where a first sync got ${fresh.status}`;
    }
  }
  console.log(`${sql}: ${failed} of ${clients.length} clients failed ${last}`);
  return failed;
}

for (const client of clients) if ((await ask(client)).status !== 200) end(2, 'set-up failed: a first sync was refused');
if (await after(`INSERT INTO teams VALUES (9001, 100, 1)`, 'control'))
  end(2, 'set-up failed: the control did not pass');
const during = await after(`INSERT INTO teams VALUES (9002, 100, 0)`, 'second'),
  later = await after(`DELETE FROM teams WHERE id = 9002`, 'third');
if (during || later)
  end(
    1,
    `FAIL ${NAME}: a row that no client's query reaches gave ${during} of ${clients.length} live clients a 400, and ${later} still got it after the row was deleted; Postgres answers all of their queries`,
  );
end(0, `ok ${NAME}`);
