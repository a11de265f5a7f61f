// A role that can only connect writes a large logical message in a savepoint, rolls that back, and commits. Postgres
// streams that transaction while it is open, but leaves it out when it is sent whole. If it is the newest transaction
// when the engine reconnects, the proof of continuity fails and every client refetches. postgres.md promises that after
// a lost connection or a restart nobody refetches, and that logical messages "mean nothing" to the engine; promise 3
// allows no such refetch.
import { Postgres, sleep } from '../lib.mjs';
import { BEAT, agrees, broken, engine, follow, refetches, verdict } from './common.mjs';

const postgres = new Postgres(),
  db = await postgres.database('app', `${BEAT} CREATE ROLE nobody LOGIN`);
const nobody = await postgres.connect('app', 'nobody');
const node = await engine(postgres.url('app')),
  client = await follow(node, { table: 'beat' });

async function reconnectAfter(ending) {
  await sleep(1500);
  await nobody.query(`BEGIN; SAVEPOINT s; SELECT pg_logical_emit_message(true, 'x', repeat('x', 6000000))`);
  await sleep(500);
  await nobody.query(`${ending}; COMMIT`);
  await sleep(2500);
  await db.query(`SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots`);
  await sleep(2000);
  await db.query(`UPDATE beat SET n = n + 1`);
  if (!(await agrees(db, client, 20000))) verdict(`the client did not catch up after "${ending}": ${client.error}`);
  return refetches(client);
}

if ((await reconnectAfter('RELEASE s')).length) broken('the control, which keeps the message, refetched');
let reasons = [];
for (let round = 0; round < 3 && !reasons.length; round++) reasons = await reconnectAfter('ROLLBACK TO s');
verdict(
  reasons.length &&
    `a client of an unrelated table was told to refetch (${reasons}) after a reconnect, and should have resumed`,
);
