// Without event triggers, a followed partitioned table has a DEFERRABLE primary key, which Postgres does not accept as
// a replica identity. A partition that is made and loaded at once is not adopted, and the table leaves but stays in the
// engine's publication. From then on Postgres refuses the application's UPDATE and DELETE on that partition, until some
// client happens to ask for the table again. managed-postgres.md says only that the table's shapes refetch.
import { Postgres, sleep } from '../lib.mjs';
import { broken, engine, ownedDatabase, verdict } from './common.mjs';

const postgres = new Postgres(),
  db = await ownedDatabase(
    postgres,
    ['synced', 'unsynced']
      .map((table) => `CREATE TABLE ${table} (id int, n int, PRIMARY KEY (id) DEFERRABLE) PARTITION BY RANGE (id)`)
      .join(';'),
  );
const node = await engine(postgres.url('app', 'owner'));
if ((await node.shape({ table: 'synced' })).status !== 200) broken('the table cannot be synced');

async function updateNewPartition(table) {
  await db.query(
    `CREATE TABLE ${table}_1 PARTITION OF ${table} FOR VALUES FROM (0) TO (10); INSERT INTO ${table} VALUES (1, 0)`,
  );
  await sleep(5000);
  return db.query(`UPDATE ${table} SET n = 1`).then(
    () => null,
    (error) => error.message,
  );
}

const control = await updateNewPartition('unsynced');
if (control) broken(`the control failed: ${control}`);
const error = await updateNewPartition('synced');
verdict(error && `5 s after the partition was made, the application's UPDATE fails: ${error}`);
