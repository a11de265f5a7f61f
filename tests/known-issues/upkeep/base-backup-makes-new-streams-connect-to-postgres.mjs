// The engine takes the end of a pg_basebackup for a standby that may have been promoted. For the next ten minutes it opens
// a new connection to Postgres for each few new streams, over 15 a second, and each of those streams waits for one.
// Promise: D69, "Postgres's load does not grow with clients or nodes: 3 + 8 connections".
// Control: the same streams before the backup.
// Cause: `other_walsenders` (crates/postgres/sql/replication.sql) counts a backup's walsenders, so StandbyCount
// (crates/postgres/src/promotion.rs) sees one go, and `confirm_primary` then connects afresh at every call.
import { sleep } from '../lib.mjs';
import { FULL_PG, OTHER, TASKS, broken, postgres, run, serving, started, token, verdict } from './support.mjs';
const server = postgres(),
  db = await server.database('app', TASKS);
const node = await started(serving('engine', server.url('app'), OTHER));
const sessions = () => db.one(`SELECT sessions FROM pg_stat_database WHERE datname = 'app'`);

async function connectionsFor100Streams(round) {
  const before = await sessions();
  for (let visit = 0; visit < 100; visit++) {
    const headers = { authorization: `Bearer ${token('ann', 3600, { round, visit })}` };
    const response = await fetch(`http://127.0.0.1:${node.port}/v1/shapes/own?offset=-1`, { headers });
    const text = await response.text();
    if (!response.ok) broken(`a stream was refused: ${text}`);
  }
  await sleep(1000);
  return (await sessions()) - before;
}
const usual = await connectionsFor100Streams(1);
if (usual > 30) broken(`the control made ${usual} connections`);
const backup = await run(`${FULL_PG}/pg_basebackup`, [
  '-d',
  server.url('app'),
  '-D',
  'backup',
  '-c',
  'fast',
  '-r',
  '10M',
  '--no-sync',
]);
if (backup.code) broken(`the backup failed: ${backup.err}`);
const later = await connectionsFor100Streams(2);
verdict(later > 60 && `after the backup, 100 new streams made ${later} connections, and before it ${usual}`);
