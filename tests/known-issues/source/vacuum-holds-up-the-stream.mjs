// While a plain VACUUM (or autovacuum) waits to cut the empty end off a table that is in use, it has a transaction id
// that no snapshot lists as running. `await_invalidations` takes it for a commit that is just ending, and waits for it.
// So any write to a catalog meanwhile (a temporary table, ANALYZE) stops every client's changes for up to 5 s. Nobody
// syncs the vacuumed table, and it is in another database. That breaks promise 4 (2 s), which guarantees.md says holds
// while "a vacuum runs".
import { Postgres, sleep } from '../lib.mjs';
import { BEAT, broken, engine, follow, heartbeat, ownedDatabase, verdict } from './common.mjs';

const postgres = new Postgres({ autovacuum: 'off' }),
  db = await ownedDatabase(postgres, BEAT);
const other = await postgres.database(
  'other',
  `CREATE TABLE queue AS SELECT generate_series(1, 100000) id; DELETE FROM queue WHERE id > 10`,
);
const reader = await postgres.connect('other'),
  temporary = await postgres.connect('other');
const node = await engine(postgres.url('app', 'owner')),
  client = await follow(node, { table: 'beat' });

async function slowestWith(vacuum) {
  const beats = heartbeat(db, client);
  await reader.query('BEGIN; SELECT count(*) FROM queue');
  const vacuumed = other.query(vacuum);
  await sleep(500);
  await temporary.query('CREATE TEMP TABLE scratch (id int); DROP TABLE scratch');
  await Promise.all([vacuumed, sleep(5000)]);
  await reader.query('COMMIT');
  return beats.stop();
}

const control = await slowestWith('VACUUM (TRUNCATE false) queue');
if (control > 1500) broken(`the control took ${control} ms, so the machine is too busy`);
const slowest = await slowestWith('VACUUM queue');
verdict(
  slowest > 2000 &&
    `a change took ${slowest} ms to arrive during the VACUUM (${control} ms with TRUNCATE false), and the limit is 2000`,
);
