// After a restore of Postgres, `awaitTxId` in an open page resolves at once for writes that are not in its rows: here for a transaction
// that is still open, and is then rolled back. The collection has refetched, and its rows are right. It lasts until Postgres has
// used up again all the transaction ids that the restore undid, or the page is reloaded.
//
// Promise: D22 (`awaitTxId` resolves only once the write is in the client's rows), with no exception for restores. Also D60, D64.
// Trigger: a restore (or a lossy promotion) reuses transaction ids. Control: a restart of Postgres.
// Cause: the collection keeps every `snapshot-end` and `txids` that it has seen, through a 409. The engine's `snapshot-end` claims all
// ids below `xmin` (crates/http/src/stream/framer.rs), and nothing takes Postgres's counter past the ids of the former history.
import { execFileSync } from 'node:child_process';
import fs from 'node:fs';
import { Postgres, sleep, until } from '../lib.mjs';
import { broken, engine, verdict } from '../common.mjs';
import { follow } from './support.mjs';
const pg = new Postgres();
let db = await pg.database('app', 'CREATE TABLE tasks (id int PRIMARY KEY); CREATE TABLE other (n int)');
const node = await engine(pg.url('app')),
  backup = `${pg.data}-backup`;
await until(async () => (await node.shape({ table: 'tasks' })).status === 200, 30000);
const restart = async (between) => {
  pg.stop('fast');
  between?.();
  pg.start();
  db = await pg.connect('app');
};
await restart(() => execFileSync('cp', ['-a', pg.data, backup]));
for (let n = 0; n < 500; n++) await db.query('INSERT INTO other VALUES (1)');
await db.query('INSERT INTO tasks VALUES (1)');
await until(async () => (await node.shape({ table: 'tasks' })).text.includes('"id":"1"'), 30000);
await sleep(2000);
const isConfirmedEarly = await follow(node);
await restart();
if (await isConfirmedEarly(db, 2)) broken('the control failed');
await restart(() => {
  fs.rmSync(pg.data, { recursive: true });
  execFileSync('cp', ['-a', backup, pg.data]);
});
verdict(await isConfirmedEarly(db, 3));
