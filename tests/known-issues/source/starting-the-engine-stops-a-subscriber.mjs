// A database publishes FOR ALL TABLES to a native subscriber. Once the engine has been started on it, the publication
// carries the engine's own tables, the subscriber stops at the first row of one, and the application's rows no longer
// reach it. The engine only warns. postgres.md documents that, and says to create the engine's tables on the
// subscriber. That remedy lasts only until the next REFRESH PUBLICATION: `facts` has a json column and REPLICA IDENTITY
// FULL, so the subscriber cannot apply its deletes, and stops again.
import { Node, Postgres, sleep, until } from '../lib.mjs';
import { BEAT, broken, verdict } from './common.mjs';

const publisher = new Postgres(),
  subscriber = new Postgres({ wal_retrieve_retry_interval: '500ms' });
const db = await publisher.database('app', `${BEAT} CREATE PUBLICATION everything FOR ALL TABLES`);
const copy = await subscriber.database('app', `CREATE TABLE beat (id int PRIMARY KEY, n int)`);
await copy.query(`CREATE SUBSCRIPTION everything CONNECTION '${publisher.url('app')}' PUBLICATION everything`);

async function replicates() {
  const n = await db.one('UPDATE beat SET n = n + 1 RETURNING n');
  return until(async () => (await copy.one('SELECT n FROM beat')) === n, 15000);
}

if (!(await replicates())) broken('the subscription does not work before the engine starts');
// An engine that refuses to start here would be right too.
const node = new Node('engine', publisher.url('app'));
await node.healthy(10000);
await sleep(1000);
if (await replicates()) verdict();

await copy.query(
  'CREATE SCHEMA sharedview;' +
    (await db.one(`SELECT string_agg(format('CREATE TABLE sharedview.%s (%s); ALTER TABLE sharedview.%1$s REPLICA IDENTITY FULL', relname,
    (SELECT string_agg(attname || ' ' || format_type(atttypid, -1), ', ') FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped)), ';')
  FROM pg_class c WHERE relnamespace = 'sharedview'::regnamespace AND relkind = 'r'`)),
);
await copy.query('ALTER SUBSCRIPTION everything REFRESH PUBLICATION');
await sleep(3000);
await node.shape({ table: 'beat' });
verdict(
  `after the engine started, an update did not reach the subscriber in 15 s. With the engine's tables made there and the subscription refreshed, ${(await replicates()) ? 'it went on' : 'it stopped again'}`,
);
