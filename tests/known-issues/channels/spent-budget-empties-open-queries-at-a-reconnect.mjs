// A user's large search spends their budget for reading Postgres. If their connection then breaks, the narrowed queries that they have had
// open for a minute cannot resume. They lose their rows and are "loading" for minutes, though the node has all that they need.
//
// Promises: a client that reconnects gets what it missed, and refetches only for the listed causes; "rows that the engine already has do
//   not count as read".
// Trigger: one query reads four times `source_bytes_per_user`, which is set low here only to keep the table small. Then one cut connection.
// Control: another user, with the same query and the same cut, who has made no such search.
// Cause: `Admission::meter` in crates/http/src/admission.rs asks for a metered turn at every resume, unless `User::has_hydrated`, which
//   forgets a query a minute after its last request. It does not look whether the subscription is live. After three 429s
//   `Core.#resumeWithout` gives the query up, and its rows are withdrawn.
import WebSocket from 'ws';
import { Postgres, sleep, until } from '../lib.mjs';
import { Guarded, broken, token, verdict } from '../common.mjs';
import { Link, createClient } from './support.mjs';

const postgres = new Postgres({ shared_buffers: '32MB' }),
  db = await postgres.database(
    'app',
    `
  CREATE TABLE tasks (id int PRIMARY KEY, owner text, done bool, version int); CREATE INDEX ON tasks (owner); INSERT INTO tasks VALUES (1, 'ann', false, 0), (2, 'bob', false, 0);
  CREATE TABLE articles (id int PRIMARY KEY, topic int, body text); CREATE INDEX ON articles (topic);
  INSERT INTO articles SELECT g, 1, repeat(md5(g::text), 32) FROM generate_series(1, 4000) g; ANALYZE`,
  );
const node = await new Guarded(
  'engine',
  postgres.url('app'),
  `[limits]\nsource_bytes_per_user = "1MiB"
[shapes.tasks]\ntable = "tasks"\nwhere = "owner = $1"\nparams = [{ claim = "sub" }]
[shapes.articles]\ntable = "articles"\nwhere = "topic = $1"\nparams = [{ request = "topic" }]\n`,
).ready();
const link = new Link(node.port),
  clients = ['ann', 'bob'].map((user) => createClient({ url: link.url, token: token(user), WebSocket }));
const [tried, control] = clients.map((client) => client.query('tasks', { where: 'NOT done' }));
await Promise.all([tried.ready, control.ready, ...clients.map((client) => client.query('tasks').ready)]);
await sleep(62000);
const search = clients[0].query('articles', { params: { topic: 1 } });
if (!(await until(() => search.status === 'live' || search.error?.status === 429, 20000)))
  broken('the search was not made');
search.close();
link.cut();
await db.query('UPDATE tasks SET version = 1');
const resumes = (query, ms) => until(() => query.status === 'live' && query.rows[0].version === 1, ms);
if (!(await resumes(control, 10000))) broken('the control did not resume');
verdict(
  !(await resumes(tried, 30000)) &&
    `30 s after the cut the query is "${tried.status}" with ${tried.rows.length} rows: ${tried.error?.message}`,
);
