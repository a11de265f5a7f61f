// When Postgres's 32-bit transaction ids wrap around, `awaitTxId` in every page that was opened before resolves at once for every new
// write, until the page is reloaded: here for a transaction that is still open, and is then rolled back. At the customer's 25,000
// commits a second that happens every two days. No fault is needed.
//
// Promise: D22 (`awaitTxId` resolves only once the write is in the client's rows), with the 32-bit id of Electric's documents.
// The full id that docs/from-electric.md prescribes is safe.
// Trigger: the counter passes 2^32. Control: the same page just before that.
// Cause: `snapshot-end` has 32-bit ids (`Snapshot::for_clients` in crates/serve/src/snapshot.rs). The collection keeps it for ever, and takes
// every id below its `xmin`, about 4,294,967,000, for visible. `for_clients` thinks only of a snapshot taken after the wraparound.
import { Postgres, env, sleep, until } from '../lib.mjs';
import { broken, engine, verdict } from '../common.mjs';
import { follow } from './support.mjs';
env.XID = String(2 ** 32 - 2000);
env.PG_BIN = env.FULL_PG_BIN; // an old database, made with pg_resetwal
const pg = new Postgres(),
  db = await pg.database('app', 'CREATE TABLE tasks (id int PRIMARY KEY); CREATE TABLE other (n int)');
const node = await engine(pg.url('app'));
await until(async () => (await node.shape({ table: 'tasks' })).text.includes('snapshot-end'), 30000);
await sleep(1000);
const isConfirmedEarly = await follow(node, '::xid');
if (await isConfirmedEarly(db, 1)) broken('the control failed');
for (let n = 0; n < 2100; n++) await db.query('INSERT INTO other VALUES (1)');
verdict(await isConfirmedEarly(db, 2));
