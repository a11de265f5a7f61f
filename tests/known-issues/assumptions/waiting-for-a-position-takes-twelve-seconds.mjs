// A write that is confirmed by "waiting for a position" stays unconfirmed for up to 12 s, if another transaction is open on a
// quiet database. The write itself arrived at once.
//
// Both functions that the documents name can give a position beyond the last record that Postgres has flushed whole:
// pg_current_wal_lsn() stops at a page's end, inside a record, and pg_current_wal_insert_lsn() counts what is still in memory.
// No walsender gets there until something commits, and the leader's own commit comes only every 10 s.
//
// Promise: docs/client.md, "Once client.position has reached that number, which can take 4 s".
// Trigger: another session has written and not yet committed when the position is read. Control: it has committed.
// Cause: `hasten_visible_heads` in crates/ingest/src/leadership.rs flushes the WAL only for positions that the engine has read
//   itself. Nothing does so when the monitor finds an unflushed end, and an idle channel then adds up to 4 s.
import WebSocket from 'ws';
import { Postgres, env, sleep, until } from '../lib.mjs';
import { broken, engine, verdict } from '../common.mjs';
const { createClient } = await import(`${env.SHAREDVIEW_CLIENT}/dist/index.js`);

const LIMIT_MS = 6000;
const pg = new Postgres(),
  db = await pg.database('app', `CREATE TABLE tasks (id serial PRIMARY KEY); CREATE TABLE imports (line text)`);
const other = await pg.connect('app'),
  node = await engine(pg.url('app'));
const client = createClient({ url: `http://127.0.0.1:${node.port}`, WebSocket });
await client.query({ table: 'tasks' }).ready;

async function longestWait(isAsynchronous, staysOpen, rounds) {
  let longest = 0;
  await db.query(`SET synchronous_commit = ${isAsynchronous ? 'off' : 'on'}`);
  for (let round = 0; round < rounds && longest <= LIMIT_MS; round++) {
    await db.query('INSERT INTO tasks DEFAULT VALUES');
    await other.query(
      `BEGIN; INSERT INTO imports SELECT repeat('x', 1000) FROM generate_series(1, 30); ${staysOpen ? '' : 'COMMIT'}`,
    );
    await sleep(300);
    const wanted = BigInt(await db.one(`SELECT pg_current_wal_${isAsynchronous ? 'insert_' : ''}lsn() - '0/0' - 1`)),
      began = Date.now();
    await until(() => BigInt(client.position) >= wanted, 20000, 10);
    longest = Math.max(longest, Date.now() - began);
    await other.query('ROLLBACK');
  }
  return longest;
}
const problems = [];
for (const isAsynchronous of [false, true]) {
  const control = await longestWait(isAsynchronous, false, 3);
  if (control > LIMIT_MS) broken(`the control waited ${control} ms`);
  const waited = await longestWait(isAsynchronous, true, 6);
  if (waited > LIMIT_MS)
    problems.push(
      `${waited} ms with synchronous_commit ${isAsynchronous ? 'off' : 'on'}, against ${control} ms in the control`,
    );
}
verdict(problems);
