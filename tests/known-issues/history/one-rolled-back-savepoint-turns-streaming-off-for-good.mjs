// After one ordinary transaction, the leader stops asking Postgres for large transactions while they are open, and does not go back to that
// until it happens to reconnect, which may be months later. Each large transaction is then decoded only at its commit, while every client waits.
// Health has no warning.
// Promise: changes arrive within 2 s beside transactions of up to 250,000 rows or 50 MB, and later commits wait "for 0.1 to 0.5 s for each
// 100,000 narrow rows" (guarantees.md, 4; postgres.md, "Large transactions"). The manual's only exception is 16 GiB of open transactions.
// Trigger: an import that, in a savepoint, makes a partition and fills it, and then rolls that savepoint back and commits the rest. By the code, a disk that is
// full for a moment does the same, and so does one failure to ask Postgres how a savepoint ended.
// Control: the same backfills before the import, and again after a restart of the engine.
// Cause: `spawn` in crates/postgres/src/stream.rs sets `has_spool_failed` for any `Error::Spool`. `start` in source.rs then makes `wanted.streaming`
// false, so `avoids_open_transactions` is false too, and `outlast_open_transactions` never ends that session.
import { Postgres, sleep, until } from '../lib.mjs';
import { agrees, broken, engine, follow, verdict } from '../common.mjs';

const ROWS = 240000,
  pg = new Postgres({ autovacuum: 'off' }),
  columns = Array.from(
    { length: 12 },
    (_, i) => `c${i} ${['int', 'timestamptz', 'numeric'][i % 3]} DEFAULT ${[7, 'now()', 1.5][i % 3]}`,
  );
const db = await pg.database(
  'app',
  `CREATE TABLE events (id int PRIMARY KEY, team int, n int, ${columns}) PARTITION BY RANGE (id); CREATE INDEX ON events (team);
  CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (1000000); INSERT INTO events SELECT i, i / 10, 0 FROM generate_series(0, ${ROWS - 1}) i;
  CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0); ANALYZE`,
);
const node = await engine(pg.url('app')),
  bystander = await follow(node, { table: 'counters' });
await follow(node, { table: 'events', where: 'team = 1' });
const streamed = async () =>
  Number(/^sharedview_source_streamed_transactions_total (\S+)/m.exec((await node.get('/metrics')).text)?.[1] ?? 0);
async function smallChange() {
  const n = await db.one('UPDATE counters SET n = n + 1 RETURNING n'),
    began = Date.now();
  if (!(await until(() => [...bystander.rows.values()][0]?.value.n === n, 60000, 5))) broken('a change never came');
  return Date.now() - began;
}
// The least of three delays of a small change that follows a backfill, which is written over a few seconds.
async function backfills() {
  const before = await streamed(),
    delays = [];
  for (let round = 0; round < 3; round++) {
    await db.query('BEGIN');
    for (let from = 0; from < ROWS; from += 10000) {
      await db.query(`UPDATE events SET n = n + 1 WHERE id >= ${from} AND id < ${from + 10000}`);
      await sleep(100);
    }
    await db.query('COMMIT');
    delays.push(await smallChange());
    await db.query('VACUUM events');
    await sleep(1000);
  }
  return { delay: Math.min(...delays), delays, streamed: (await streamed()) - before };
}

const before = await backfills();
await db.query(`BEGIN; UPDATE events SET n = n + 1 WHERE id < 100; SAVEPOINT next_month; CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (1000000) TO (2000000);
  INSERT INTO events SELECT i, 0, 0 FROM generate_series(1000000, 1030000) i`);
await sleep(1500);
await db.query('ROLLBACK TO next_month; COMMIT');
await smallChange();
for (let i = 0; i < 20; i++) {
  await sleep(1000);
  await smallChange();
}
const after = await backfills(),
  health = (await node.get('/v1/health')).text;
await node.kill('SIGTERM');
node.start();
await node.healthy();
await smallChange();
const restarted = await backfills();
console.log({ before, after, restarted });
if (
  !before.streamed ||
  !restarted.streamed ||
  Math.max(before.delay, restarted.delay) > 2000 ||
  !(await agrees(db, bystander))
)
  broken('the control was late, or was not streamed');
verdict(
  !after.streamed &&
    after.delay > (ROWS / 100000) * 500 &&
    `20 s after the import, no large transaction is streamed. A change waited ${after.delays.join(', ')} ms behind ${ROWS} rows, against ${before.delay} ms before and ${restarted.delay} ms after a restart. Health is ${health}`,
);
