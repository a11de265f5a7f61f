// A transaction writes a value that Postgres cannot print, stays open for a while, and is rolled back. Because open
// transactions are streamed, the engine meets the error before any commit, and drops its slot. The new slot waits for
// that very transaction, so every client stalls for as long as it is open, and then refetches. postgres.md says that an
// abort has "the same result as for a small transaction", which is none. That breaks promises 3 and 4. In a UTF8
// database, a bytea of over 512 MiB does the same.
import { Postgres, sleep } from '../lib.mjs';
import { BEAT, broken, engine, follow, heartbeat, refetches, verdict } from './common.mjs';

const postgres = new Postgres(),
  admin = await postgres.connect();
await admin.query(`CREATE DATABASE app ENCODING 'WIN1252' TEMPLATE template0`);
const db = await postgres.connect('app'),
  writer = await postgres.connect('app');
await db.query(`${BEAT} CREATE TABLE note (id int PRIMARY KEY, body text); CREATE TABLE unsynced (id int)`);
const node = await engine(postgres.url('app')),
  client = await follow(node, { table: 'beat' });
await follow(node, { table: 'note' });

// The rows of the unsynced table bring the transaction over 4 MB. WIN1252 stores the byte 0x81, which UTF-8 has no
// character for.
async function writeAndRollBack(rows) {
  const beats = heartbeat(db, client);
  await writer.query(
    `BEGIN; INSERT INTO note VALUES (1, chr(129)); INSERT INTO unsynced SELECT generate_series(1, ${rows})`,
  );
  await sleep(10000);
  await writer.query('ROLLBACK');
  await sleep(2000);
  return beats.stop();
}

const control = await writeAndRollBack(10);
if (control > 2000 || refetches(client).length)
  broken(`the control, a small transaction, took ${control} ms or refetched`);
const slowest = await writeAndRollBack(50000);
verdict([
  refetches(client).length &&
    `a transaction that never committed made another table's client refetch (${refetches(client)})`,
  slowest > 5000 && `changes waited ${slowest} ms for it to end (${control} ms beside a small one)`,
]);
