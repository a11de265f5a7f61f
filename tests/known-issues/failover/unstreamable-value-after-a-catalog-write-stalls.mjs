// A transaction writes to a catalog (here a temporary table) and then a value that Postgres cannot stream. Where the
// engine uses notices (no event triggers, or over 32 relations), it stops at the notice to check the catalog. That
// check fails, because the walsender has died meanwhile, so the walsender's own error is never read and the slot is
// never replaced. Nothing is delivered again. docs/guarantees.md promises that such a value "does not stop the engine".
// CONTROL=1 leaves out the temporary table.
import fs from 'node:fs';
import { Postgres, Node, env, sleep } from '../lib.mjs';
import { Shape, need, slowLink, sql, verdict } from './replicas.mjs';

const NAME = 'unstreamable-value-after-a-catalog-write-stalls';

const pg = new Postgres({ shared_buffers: '64MB' });
await sql(pg, 'CREATE ROLE app LOGIN REPLICATION');
await sql(pg, `CREATE DATABASE app OWNER app ENCODING 'WIN1252' TEMPLATE template0`);
const db = await pg.connect('app', 'app');
await db.query(
  `CREATE TABLE tasks (id int PRIMARY KEY, title text); INSERT INTO tasks VALUES (1, 'one'); CREATE TABLE audit (n int)`,
);

// Postgres is across a network. On loopback the check sometimes overtakes the walsender, and the engine then gets out
// after some attempts.
const link = slowLink(pg.port, { delay: 10 });
const node = new Node('engine', `postgres://app@127.0.0.1:${link}/app`);
await need('the engine starts', () => node.healthy());
const client = new Shape({ table: 'tasks', where: 'id = 1' });
await need('a first sync', () => client.reach(node));
await sleep(2000);

// A busy database has some WAL for each new walsender to read first.
await db.query(
  `INSERT INTO audit SELECT generate_series(1, 600000); ${env.CONTROL ? '' : 'CREATE TEMP TABLE import (n int);'} INSERT INTO tasks VALUES (2, E'\\x81')`,
);
await db.query(`DELETE FROM tasks WHERE id = 2; UPDATE tasks SET title = 'later'`);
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
