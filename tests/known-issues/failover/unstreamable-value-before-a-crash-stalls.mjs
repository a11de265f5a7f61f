// The slot holds a value that Postgres cannot stream, and Postgres has crashed or been promoted since. Each new leader
// first looks for the crash in the WAL. Its walsender dies meanwhile, so it cannot begin an incarnation, takes that for
// a lost race, and never reads the walsender's error. The slot is never replaced, and nothing is delivered again,
// although such a value "does not stop the engine". CONTROL=1 leaves out the crash.
import fs from 'node:fs';
import { Postgres, Node, env } from '../lib.mjs';
import { Shape, ctl, need, slowLink, sql, verdict } from './replicas.mjs';

const NAME = 'unstreamable-value-before-a-crash-stalls';

const pg = new Postgres({ shared_buffers: '64MB' });
await sql(pg, `CREATE DATABASE app ENCODING 'WIN1252' TEMPLATE template0`);
await sql(
  pg,
  `CREATE TABLE tasks (id int PRIMARY KEY, title text); INSERT INTO tasks VALUES (1, 'one'); CREATE TABLE audit (n int)`,
  'app',
);
const node = new Node('engine', `postgres://admin@127.0.0.1:${slowLink(pg.port, { delay: 5 })}/app`);
await need('the engine starts', () => node.healthy());
const client = new Shape({ table: 'tasks', where: 'id = 1' });
await need('a first sync', () => client.reach(node));

await node.kill();
await sql(pg, `INSERT INTO audit SELECT generate_series(1, 200000); INSERT INTO tasks VALUES (2, E'\\x81')`, 'app');
await sql(
  pg,
  `INSERT INTO audit SELECT generate_series(1, 2000000); DELETE FROM tasks WHERE id = 2; UPDATE tasks SET title = 'later'`,
  'app',
);
if (!env.CONTROL) await ctl(pg, '-m', 'immediate', 'restart');
node.start();

const hasRecovered = await client.reach(node, () => client.text.includes('later'), 70000);
const deaths = fs
  .readFileSync(pg.log, 'utf8')
  .split('\n')
  .filter((line) => /ERROR.*has no equivalent/.test(line)).length;
if (hasRecovered) console.log(`the slot was replaced after ${deaths} failures of the walsender`);
verdict(
  NAME,
  !hasRecovered &&
    `after 70 s and ${deaths} failures of the walsender nothing had been delivered, and health said ${(await node.get('/v1/health')).text.slice(0, 120)}. The slot should have been replaced`,
);
