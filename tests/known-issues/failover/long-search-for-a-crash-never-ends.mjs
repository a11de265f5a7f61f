// After Postgres has crashed or been promoted, a new leader reads all the WAL since its saved log to find where, and
// meanwhile does not read its replication stream. If that takes over 60 s, the tcp_user_timeout that the engine itself
// set ends the walsender, the search is thrown away, and the next attempt begins it again. The engine never recovers.
// 60 s is 7 GB of WAL at 1 Gbit/s; here the link is slower. It needs Linux 5.11 or later. CONTROL=1 has a link on which
// the search takes 20 s.
import fs from 'node:fs';
import { Postgres, Node, env } from '../lib.mjs';
import { Shape, ctl, need, slowLink, sql, verdict } from './replicas.mjs';

const NAME = 'long-search-for-a-crash-never-ends',
  LIMIT = Number(env.LIMIT_SECONDS ?? 125) * 1000;

const pg = new Postgres({ shared_buffers: '64MB' });
await pg.database(
  'app',
  `CREATE TABLE tasks (id int PRIMARY KEY, title text); INSERT INTO tasks VALUES (1, 'one'); CREATE TABLE audit (body text)`,
);
const searches = [],
  onRequest = (bytes) => searches.push(...(/START_REPLICATION PHYSICAL \S+/.exec(bytes.toString('latin1')) ?? []));
const node = new Node(
  'engine',
  `postgres://admin@127.0.0.1:${slowLink(pg.port, { bytesPerSecond: env.CONTROL ? 12e6 : 3e6, onRequest })}/app`,
);
await need('the engine starts', () => node.healthy());
const client = new Shape({ table: 'tasks', where: 'id = 1' });
await need('a first sync', () => client.reach(node));

// While the engine is down there are 20 MB of changes for it, and 200 MB of other WAL.
await node.kill();
await sql(pg, `INSERT INTO tasks SELECT i, repeat('x', 1000) FROM generate_series(2, 20000) i`, 'app');
await sql(
  pg,
  `INSERT INTO audit SELECT repeat('x', 1000) FROM generate_series(1, 190000); UPDATE tasks SET title = 'later' WHERE id = 1`,
  'app',
);
await ctl(pg, '-m', 'immediate', 'restart');
node.start();

const began = Date.now(),
  hasRecovered = await client.reach(node, () => client.text.includes('later'), LIMIT);
const timeouts = fs
  .readFileSync(pg.log, 'utf8')
  .split('\n')
  .filter((line) => /Connection timed out/.test(line)).length;
if (hasRecovered) console.log(`the change arrived after ${Math.round((Date.now() - began) / 1000)} s`);
verdict(
  NAME,
  !hasRecovered &&
    `nothing was delivered in ${LIMIT / 1000} s, although the search and the backlog need about 85 s. The walsender timed out ${timeouts} times, and the searches were: ${searches.join(', ')}`,
);
