// A user who has a count with a search open sees nothing for several seconds after joining or leaving a large team. Every
// query of that client stands still, so the team that was left stays on the screen. The node has CPU to spare meanwhile.
//
// Promise: a committed change reaches a client within 2 s, and an aggregate refetches "if that is cheaper than catching up, as
// when its user joins a large team" (docs/guarantees.md, docs/queries.md).
// Trigger: the demo's count of tasks by status, with `title ILIKE '%inbox%'`. Its user joins and leaves a team of 250,000
// tasks, the demo's size. There is one user, no other load, and no flag.
// Control: the same count without the search.
// Cause: `Feed::next_page` (crates/serve/src/feed.rs) lets an aggregate out of a large move only if `Client::sums_quickly`
// (crates/serve/src/client.rs) finds that its whole first sync is one page. That takes tallies, and `Tallies::want`
// (crates/engine/src/tallies/mod.rs) keeps none for a filter that only one subscription has. So the count catches up through
// all the team's rows, in some 70 pages one after another, and the channel can make no checkpoint until it is through. A first
// sync of the same count is several times faster, and would hold up no other query.
import fs from 'node:fs';
import WebSocket from 'ws';
import { Postgres, env, sleep, until } from '../lib.mjs';
import { Guarded, broken, token, verdict } from '../common.mjs';

globalThis.WebSocket ??= WebSocket;
const { createClient } = await import(`${env.SHAREDVIEW_CLIENT}/dist/index.js`);
const TEAM = Number(env.TEAM ?? 250000),
  SEARCHES = (env.SEARCHES ?? 'inbox').split(',');
const pg = new Postgres(),
  db = await pg.database(
    'app',
    `
  CREATE TABLE users (id text PRIMARY KEY, name text NOT NULL);
  CREATE TABLE members (user_id text, team_id text, PRIMARY KEY (user_id, team_id));
  CREATE TABLE tasks (id text COLLATE "C" PRIMARY KEY, team_id text NOT NULL, title text NOT NULL, status text NOT NULL, rank float8 NOT NULL);
  INSERT INTO users VALUES ('ada', 'Ada');
  INSERT INTO members VALUES ('ada', 'Design'), ('cleo', 'Design'), ('cleo', 'Mobile');
  INSERT INTO tasks SELECT n, ('{Design,Mobile}'::text[])[1 + n % 2],
    'Polish ' || ('{search,sign-in,exports,the inbox,settings,uploads,invites}'::text[])[1 + n % 7],
    CASE WHEN n % 101 = 0 THEN 'todo' ELSE 'backlog' END, n FROM generate_series(1, ${2 * TEAM}) n;
  CREATE INDEX ON tasks (team_id);
  ANALYZE`,
  );
const node = await new Guarded(
  'node',
  pg.url('app'),
  `
[subqueries.my_teams]
sql = "SELECT team_id FROM members WHERE user_id = $1"
params = [{ claim = "sub" }]
[shapes.tasks]
table = "tasks"
where = "team_id IN my_teams()"
[shapes.users]
table = "users"
[shapes.members]
table = "members"
where = "user_id = $1"
params = [{ claim = "sub" }]
[limits]
source_bytes_per_user = "256MiB"
`,
).ready();

const connect = (user) => createClient({ url: node.url, token: token(user) });
const count = (client, search) =>
  client.query('tasks', {
    ...(search && { where: 'title ILIKE $1', values: [`%${search}%`] }),
    groupBy: ['status'],
    select: { n: 'count(*)' },
  });
const total = (query) => query.rows.reduce((sum, row) => sum + Number(row.n), 0);
const cpuSeconds = () =>
  fs
    .readFileSync(`/proc/${node.child.pid}/stat`, 'utf8')
    .split(' ')
    .slice(13, 15)
    .reduce((sum, ticks) => sum + ticks / 100, 0);

// As in the demo, Cleo has had all the tasks read from Postgres beforehand.
await count(connect('cleo')).ready;
await sleep(3000);

// Ada joins and leaves twice. Returns how long each took to show in her teams, with an unrelated commit that followed it.
async function moves(searches) {
  const client = connect('ada'),
    members = client.query('members'),
    users = client.query('users'),
    delays = [];
  const counts = searches.map((search) => count(client, search));
  await Promise.all([members, users, ...counts].map((query) => query.ready));
  for (const joins of [true, false, true, false]) {
    await sleep(1000);
    const name = `Ada ${Date.now()}`,
      cpu = cpuSeconds();
    await db.query(
      joins
        ? `INSERT INTO members VALUES ('ada', 'Mobile')`
        : `DELETE FROM members WHERE user_id = 'ada' AND team_id = 'Mobile'`,
    );
    await db.query(`UPDATE users SET name = '${name}'`);
    const began = Date.now();
    await until(() => members.rows.length === 1 + joins && users.rows[0]?.name === name, 30000, 10);
    delays.push(Date.now() - began);
    console.log(
      `search "${searches}": ${joins ? 'joining' : 'leaving'} took ${delays.at(-1)} ms, and ${(cpuSeconds() - cpu).toFixed(1)} s of CPU`,
    );
    for (const [place, search] of searches.entries()) {
      const wanted = Number(
        await db.one(
          `SELECT count(*) FROM tasks JOIN members USING (team_id) WHERE user_id = 'ada' AND title ILIKE '%${search}%'`,
        ),
      );
      if (!(await until(() => total(counts[place]) === wanted, 30000)))
        verdict(`the count is still ${total(counts[place])}, and Postgres has ${wanted}`);
    }
  }
  await client.close();
  return delays;
}
// One slow move in four may be the machine's fault.
const isLate = (delays) => delays.filter((ms) => ms > 2000).length > 1;
const control = await moves(['']);
if (isLate(control)) broken(`the control is late: ${control.join(', ')} ms`);
const delays = await moves(SEARCHES),
  began = Date.now();
await count(connect('cleo'), 'uploads').ready;
console.log(`the first sync of a new search in both teams took ${Date.now() - began} ms`);
verdict(
  isLate(delays) &&
    `with a search, joining or leaving held up all the user's queries for ${delays.join(', ')} ms, and without one for ${control.join(', ')} ms`,
);
