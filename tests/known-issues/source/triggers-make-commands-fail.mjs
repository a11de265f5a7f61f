// guarantees.md says "The engine's triggers make no command fail". Two pairs of transactions that both commit without
// the engine are run with it. In the first, a trigger waits for a row of the engine's own table for longer than
// deadlock_timeout, and Postgres cancels the application's other migration with a deadlock, which no document mentions.
// In the second, the triggers cause a 40001.
import { Postgres, sleep } from '../lib.mjs';
import { broken, engine, follow, verdict } from './common.mjs';

const postgres = new Postgres();
const SCHEMA = `CREATE TYPE status AS ENUM ('open'); CREATE TABLE unsynced (id int PRIMARY KEY, n int); INSERT INTO unsynced VALUES (1, 0);
  CREATE TABLE task (id int PRIMARY KEY, status status); CREATE TABLE bug (id int PRIMARY KEY, status status)`;

async function failures(database) {
  const [a, b] = [await postgres.connect(database), await postgres.connect(database)],
    failed = [];
  const run = (c, sql) =>
    c.query(sql).catch(async (e) => {
      failed.push(`${e.code} (${e.message})`);
      await c.query('ROLLBACK');
    });

  await run(a, `BEGIN; ALTER TABLE task ADD x int; ALTER TABLE bug ADD x int`);
  await run(b, `BEGIN; UPDATE unsynced SET n = 1`);
  const second = run(b, `ALTER TYPE status ADD VALUE 'done'; COMMIT`);
  await sleep(200);
  await Promise.all([run(a, `UPDATE unsynced SET n = 2; COMMIT`), second]);
  await sleep(4000);

  // One transaction reads what the other writes, which alone is no reason to fail.
  await run(a, `BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM unsynced; ALTER TABLE task ADD y int`);
  await run(b, `BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE unsynced SET n = 3; ALTER TABLE bug ADD y int`);
  await run(b, 'COMMIT');
  await run(a, 'COMMIT');
  return failed;
}

await postgres.database('plain', SCHEMA);
await postgres.database('app', SCHEMA);
const control = await failures('plain');
if (control.length) broken(`they fail without the engine too: ${control}`);
const node = await engine(postgres.url('app'));
for (const table of ['task', 'bug']) await follow(node, { table });
const failed = await failures('app');
verdict(
  failed.length &&
    `with the engine's triggers, commands failed with ${failed.join(' and ')}, and without them none did`,
);
