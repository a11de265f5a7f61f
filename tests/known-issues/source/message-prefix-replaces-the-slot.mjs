// In a WIN1252 or SQL_ASCII database, a role that can only connect writes a one-byte logical message whose prefix has
// no UTF-8 form. The walsender fails on it, the engine replaces its slot, and every client refetches. It can be
// repeated at will. postgres.md says that logical messages, "which any role can write, mean nothing" to the engine.
// That breaks promise 3.
import { Postgres, sleep } from '../lib.mjs';
import { BEAT, agrees, broken, engine, follow, refetches, verdict } from './common.mjs';

const postgres = new Postgres(),
  admin = await postgres.connect();
await admin.query(`CREATE DATABASE app ENCODING 'WIN1252' TEMPLATE template0`);
const db = await postgres.connect('app');
await db.query(`${BEAT} CREATE ROLE nobody LOGIN`);
const nobody = await postgres.connect('app', 'nobody');
const node = await engine(postgres.url('app')),
  client = await follow(node, { table: 'beat' });

async function emit(byte) {
  await nobody.query(`SELECT pg_logical_emit_message(true, chr(${byte}), '')`);
  await sleep(2000);
  await db.query('UPDATE beat SET n = n + 1');
  if (!(await agrees(db, client, 20000)))
    verdict(`nothing was delivered for 20 s after a message with the prefix chr(${byte})`);
  return refetches(client);
}

if ((await emit(128)).length) broken('the control, a prefix that can be converted, refetched');
const reasons = await emit(129);
verdict(
  reasons.length &&
    `one message from an unprivileged role made a client refetch (${reasons}), and should have had no effect`,
);
