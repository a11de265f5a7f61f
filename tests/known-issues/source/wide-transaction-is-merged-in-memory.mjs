// The external sort loads the first entry of every run at once, and a row of over 8 MiB is a run of its own. So a
// transaction of wide rows is held in the ingester's memory whole, up to the 16 GiB of the spool, even if the wide
// column is omitted and no query uses it. An ingester that is killed for that meets the same transaction again at every
// restart. That breaks invariant 5 (everything has a bound), and the journal's "a few megabytes, whatever the size and
// number of the transactions".
import fs from 'node:fs';
import { Postgres, until } from '../lib.mjs';
import { agrees, broken, engine, follow, verdict } from './common.mjs';

const postgres = new Postgres();

// The growth of the engine's peak memory, in MB, over one UPDATE of a counter beside 800 MB of documents.
async function growth(name, rows) {
  const db = await postgres.database(
    name,
    `CREATE TABLE file (id int PRIMARY KEY, n int, body text);
    INSERT INTO file SELECT i, 0, repeat(md5(i::text), 25000000 / ${rows}) FROM generate_series(1, ${rows}) i`,
  );
  const node = await engine(postgres.url(name), [], name);
  await node.shape({ table: 'file', columns: 'id,n', where: 'id = 0' });
  await db.query(`UPDATE file SET n = 1 WHERE id <= ${Math.ceil(rows / 100)}`);
  if (!(await until(() => node.tail(50).includes('omitting wide columns'), 30000)))
    broken('the column was not omitted');
  const client = await follow(node, { table: 'file', columns: 'id,n' });
  const peak = () => Number(fs.readFileSync(`/proc/${node.child.pid}/status`, 'utf8').match(/VmHWM:\s*(\d+)/)[1]) >> 10,
    before = peak();
  await db.query('UPDATE file SET n = 2');
  if (!(await agrees(db, client, 60000))) verdict(`the update of ${rows} rows did not arrive: ${node.crashes}`);
  const grown = peak() - before;
  client.stop();
  await node.kill();
  return grown;
}

const control = await growth('narrow', 8000);
if (control > 300) broken(`the control, 8,000 documents of 100 KB, took ${control} MB`);
const wide = await growth('wide', 80);
verdict(
  wide > 400 &&
    `an update of 80 rows with documents of 10 MB took ${wide} MB of memory, where the same bytes in 8,000 rows took ${control} MB`,
);
