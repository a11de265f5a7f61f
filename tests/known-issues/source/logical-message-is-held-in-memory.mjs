// A role that can only connect writes one large logical message, and rolls it back. The engine never reads such a
// message, yet buffers it, copies it twice and spools it, so it takes two or three times its size in memory (3 GB for
// the largest), and no commit passes meanwhile. postgres.md says that these messages "mean nothing" to the engine. Any
// role can so stall every client, or have a bounded ingester killed.
import fs from 'node:fs';
import { Postgres, sleep } from '../lib.mjs';
import { BEAT, broken, engine, follow, heartbeat, verdict } from './common.mjs';

const postgres = new Postgres(),
  db = await postgres.database('app', `${BEAT} CREATE ROLE nobody LOGIN`);
const nobody = await postgres.connect('app', 'nobody'),
  elsewhere = await postgres.connect('postgres', 'nobody');
const node = await engine(postgres.url('app')),
  client = await follow(node, { table: 'beat' });
const peak = () => Number(fs.readFileSync(`/proc/${node.child.pid}/status`, 'utf8').match(/VmHWM:\s*(\d+)/)[1]) >> 10;

async function emit(connection) {
  const before = peak(),
    beats = heartbeat(db, client);
  await connection.query(`BEGIN; SELECT pg_logical_emit_message(true, 'x', repeat('x', 300000000))`);
  await sleep(2000);
  await connection.query('ROLLBACK');
  return { ms: await beats.stop(60000), mb: peak() - before };
}

// The control writes the same WAL from another database.
const control = await emit(elsewhere);
if (control.mb > 100) broken(`the control took ${control.mb} MB`);
const seen = await emit(nobody);
verdict(
  seen.mb > 150 &&
    `a rolled-back message of 300 MB took ${seen.mb} MB of the engine's memory and delayed changes by ${seen.ms} ms (in another database: ${control.mb} MB, ${control.ms} ms)`,
);
