// With no fault at all, one large import makes a single process throw away all its rows and history. Every client refetches, including live clients of
// other tables, and all rows are read from Postgres again.
// Promises: "A transaction of any size arrives whole"; a client refetches only for the listed causes, and the only size listed for a transaction is 16 GiB,
// which concerns only the tables that it writes to (guarantees.md, 2 and 3).
// Trigger: an import that ingest publishes faster than the store applies it, by more than --replay-bytes. To keep the script small that is 32 MiB here, and the
// import has 800,000 rows with 20 tags each. The default of 2 GiB needs one that is larger in proportion.
// Control: the same import with the default --replay-bytes.
// Cause: `publish` in crates/ingest/src/leader.rs waits only for the log to be saved, and never for a store. `RecordDirectory::append` in crates/log/src/disk.rs
// drops records that the store of the same process has yet to read, and `follow` in crates/store/src/node/supervise.rs then starts empty.
import fs from 'node:fs';
import { Postgres, until } from '../lib.mjs';
import { agrees, broken, engine, follow, refetches, verdict } from '../common.mjs';

async function trial(name, flags) {
  const pg = new Postgres({ shared_buffers: '64MB', autovacuum: 'off' });
  const db = await pg.database(
    'app',
    `CREATE TABLE photos (id int PRIMARY KEY, album int, tags int[], caption text); CREATE INDEX ON photos (album);
    CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0)`,
  );
  const node = await engine(pg.url('app'), flags, name),
    bystander = await follow(node, { table: 'counters' }),
    clients = [bystander];
  for (const where of ['album = -1', 'id = -1', `caption LIKE '%zz%'`, `tags && '{-1}'`])
    clients.push(await follow(node, { table: 'photos', where }));
  await db.query(`INSERT INTO photos SELECT i, i % 1000, ARRAY(SELECT (random() * 1e6)::int + i * 0 FROM generate_series(1, 20)), md5(i::text) || md5(i || 'a') || md5(i || 'b')
    FROM generate_series(1, 800000) i`);
  const end = Number(await db.one(`SELECT pg_current_wal_lsn() - '0/0'`));
  await db.query('UPDATE counters SET n = 1');
  const isStored = await until(
    async () => Number(/^sharedview_store_position (\S+)/m.exec((await node.get('/metrics')).text)[1]) >= end,
    120000,
    500,
  );
  await db.query('UPDATE counters SET n = 2');
  const isRight = isStored && (await agrees(db, bystander, 30000)),
    emptied = fs.readFileSync(node.log, 'utf8').match(/the store starts empty/g).length - 1;
  clients.forEach((it) => it.stop());
  await node.kill();
  pg.stop('immediate');
  for (const it of [pg, node]) fs.rmSync(it.data, { recursive: true });
  console.log(name, { isRight, emptied, refetches: clients.map(refetches) });
  if (!isRight) return 'a later change never came';
  const told = clients.filter((it) => refetches(it).length).length;
  return (
    (emptied || told) &&
    `the store emptied itself ${emptied} times, and ${told} of ${clients.length} live clients refetched. That of another table was told [${refetches(bystander)}]`
  );
}
const control = await trial('control', []);
if (control) broken(control);
verdict(await trial('small', ['--replay-bytes', '32MiB']));
