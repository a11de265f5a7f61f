// The rows of evicted groups are deleted with tombstones, but the LSM tree does not compact those into the rows: new
// groups have higher keys, so it always has a trivial move to prefer. Once the rows in use exceed --held-bytes, the
// directory therefore grows by almost every byte that is ever read from Postgres. docs/store.md promises twice
// --held-bytes plus 128 MB, and docs/guarantees.md that "every queue, cache and history has a bound".
import { execFileSync } from 'node:child_process';
import { Postgres, Node, sleep, until } from '../lib.mjs';

const name = 'evicted-rows-stay-on-disk',
  GROUPS = 60,
  ROWS = 2200,
  READS = 450,
  HELD_MIB = 32,
  PROMISED_MIB = 2 * HELD_MIB + 128;
const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
process.on('uncaughtException', (error) => end(2, `set-up failed: ${error.stack}`));

// Each group has 2 MB, in rows of 900 bytes.
const pg = new Postgres();
await pg.database(
  'app',
  `CREATE TABLE t (id int PRIMARY KEY, g int, n int, pad text);
  INSERT INTO t SELECT i, i / ${ROWS}, 0, (SELECT string_agg(md5(i || '.' || j), '') FROM generate_series(1, 28) j) FROM generate_series(0, ${GROUPS * ROWS - 1}) i;
  CREATE INDEX ON t (g); ANALYZE`,
);
const node = new Node('node', pg.url('app'), ['--held-bytes', `${HELD_MIB}MiB`, '--linger', '1ms']);
if (!(await node.healthy())) end(2, node.tail());
const disk = () =>
  until(() => parseInt(execFileSync('du', ['-sm', `${node.data}/store/rows`], { stdio: 'pipe' })), 5000);
const metric = async (key) =>
  Number(new RegExp(`^sharedview_store_${key} (\\S+)`, 'm').exec((await node.get('/metrics')).text)?.[1]);

// Nothing is written to Postgres. Clients only read one group after another, at about 20 MB a second.
for (let i = 1; i <= READS; i++) {
  const [reply] = await Promise.all([node.shape({ table: 't', where: `g = ${i % GROUPS} AND n + 1 = 0` }), sleep(100)]);
  if (reply.status !== 200) end(2, `a first sync gave ${reply.status} ${reply.text}`);
  if (i % 150 === 0) console.log(`after ${i} reads the directory has ${await disk()} MiB`);
}
// Compaction gets 20 s with nothing else to do, and the test allows twice what is promised.
const fits = await until(async () => (await disk()) <= 2 * PROMISED_MIB, 20000, 1000);
const [live, evictions] = [(await metric('resident_bytes')) >> 20, await metric('evictions_total')];
if (!(evictions > READS / 2)) end(2, `only ${evictions} groups were evicted`);
if (!fits)
  end(
    1,
    `FAIL ${name}: after ${evictions} evictions and 20 s of rest, store/rows has ${await disk()} MiB for ${live} MiB of rows. With --held-bytes ${HELD_MIB}MiB it should have at most ${PROMISED_MIB} MiB`,
  );
end(0, `ok ${name}`);
