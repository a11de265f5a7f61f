// A live aggregate of eight `count(*) FILTER (WHERE body ILIKE …)` ends with a 400, and loses its rows, once one row's text has 3 KB and
// a curly apostrophe. It cannot be loaded again while that row exists. Five `tags && …` on a long array do the same.
//
// Promise: a request is refused for work only if it takes "some tens of milliseconds" to test one row (docs/guarantees.md#filters).
// A whole request with the same eight conditions in `where` is answered in a few milliseconds.
// Trigger: that row. Controls: the aggregate over short rows, and the same conditions on that row in `where`.
// Cause: `Aggregate::inputs` (crates/query/src/aggregate/mod.rs) gives all of an aggregate's expressions 1 << 16 steps, where a filter
// has 32 << 20, and counts a column's bytes once however many expressions read it.
import WebSocket from 'ws';
import { Postgres, env, until } from '../lib.mjs';
import { broken, engine, verdict } from '../common.mjs';
const { createClient } = await import(`${env.SHAREDVIEW_CLIENT}/dist/index.js`);

const postgres = new Postgres();
await (await postgres.connect()).query(`CREATE DATABASE app TEMPLATE template0 LOCALE 'C.utf8'`);
const db = await postgres.connect('app');
await db.query(
  `CREATE TABLE tickets (id int PRIMARY KEY, body text); INSERT INTO tickets VALUES (1, 'I’d like a refund')`,
);
const node = await engine(postgres.url('app')),
  client = createClient({ url: `http://127.0.0.1:${node.port}`, raw: true, WebSocket });

const topics = ['refund', 'login', 'invoice', 'crash', 'slow', 'export', 'password', 'cancel'],
  mentions = (topic) => `body ILIKE '%${topic}%'`;
const counts = client.query({
  table: 'tickets',
  select: Object.fromEntries(topics.map((topic) => [topic, `count(*) FILTER (WHERE ${mentions(topic)})`])),
});
await counts.ready;
await db.query(`INSERT INTO tickets VALUES (2, 'Where’s my refund?')`);
if (!(await until(() => counts.rows[0]?.refund === '2', 20000)))
  broken(`the control failed: ${counts.status} ${counts.error?.message}`);

await db.query(
  `INSERT INTO tickets VALUES (3, 'It’s a long story. ' || repeat('And then it happened. ', 140)), (4, 'A refund, please')`,
);
const filter = { table: 'tickets', where: topics.map(mentions).join(' OR ') };
await node.shape(filter);
const began = performance.now(),
  filtered = await node.shape(filter),
  took = Math.ceil(performance.now() - began);
if (filtered.status !== 200) broken(`the same conditions in a filter got ${filtered.status} ${filtered.text}`);

await until(() => counts.rows[0]?.refund === '3' || counts.status === 'error', 20000);
verdict(
  counts.rows[0]?.refund !== '3' &&
    `one row of 3 KB left the aggregate "${counts.status}" with ${counts.rows.length} rows (${counts.error?.message}), ` +
      `though a whole request with the same conditions takes ${took} ms`,
);
