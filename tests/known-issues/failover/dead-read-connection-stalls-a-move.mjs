// One pooled connection to Postgres goes silent just as it is given a read, as when a firewall or a TCP balancer loses
// that flow. The engine waits 300 s for it, and does not try its other connections, which work. A live client that
// needs those rows gets no change at all meanwhile, while health is 200 with no warning. That breaks promise 4, and
// recovery within 60 s of a fault. CONTROL=1 closes the connection instead.
import { Postgres, Node, env, until } from '../lib.mjs';
import { Proxy, Shape, need, verdict } from './replicas.mjs';

const NAME = 'dead-read-connection-stalls-a-move',
  LIMIT = Number(env.LIMIT_SECONDS ?? 75) * 1000;

const pg = new Postgres({ shared_buffers: '32MB' });
const db = await pg.database(
  'app',
  `CREATE TABLE members (id int PRIMARY KEY, usr int, project int); CREATE INDEX ON members (usr);
  CREATE TABLE tasks (id int PRIMARY KEY, project int, title text); CREATE INDEX ON tasks (project);
  INSERT INTO members VALUES (1, 1, 1); INSERT INTO tasks VALUES (1, 1, 'first'), (2, 770077, 'moved in')`,
);
const link = new Proxy(pg.port),
  node = new Node('engine', `postgres://admin@127.0.0.1:${link.port}/app`);
await need('the engine starts', () => node.healthy());
const client = new Shape({ table: 'tasks', where: 'project IN (SELECT project FROM members WHERE usr = 1)' });
await need('a first sync', () => client.reach(node));

// Only the one connection that carries the first read of the new project is lost.
let lostAt;
link.onData = (pair, bytes, isFromEngine) => {
  if (lostAt || !isFromEngine || !bytes.includes('770077')) return;
  lostAt = Date.now();
  pair.isCut = true;
  if (env.CONTROL) {
    pair.a.destroy();
    pair.b.destroy();
  }
};
await db.query('INSERT INTO members VALUES (2, 1, 770077)');
await db.query(`UPDATE tasks SET title = 'changed' WHERE id = 1`);
const answers = new Set();
const arrived = until(
  async () => {
    answers.add((await client.step(node, { live: 'true' }, 30000)).status);
    return client.text.includes('moved in') && client.text.includes('changed');
  },
  LIMIT,
  100,
);
await need('the read is sent', () => lostAt);
const hasArrived = await arrived,
  seconds = Math.round((Date.now() - lostAt) / 1000),
  health = await node.get('/v1/health');
if (hasArrived) console.log(`both changes arrived after ${seconds} s`);
verdict(
  NAME,
  !hasArrived &&
    `${seconds} s after one connection was lost, the client still had only ${client.text} (answers: ${[...answers]}), and health was ${health.status} ${health.text}. The read should have been made again on another connection`,
);
