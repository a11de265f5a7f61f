// The store gives up on a fill that has sent no part for 120 s, although Postgres is still working on it, and the next
// request starts the same statement again. A lookup with no index is documented to cost one sequential scan, but on a
// table that takes longer than that to scan it never ends: clients get 503 for ever while Postgres scans for ever. Here
// every scan is made to take 125 s by pausing its backend, so this takes 150 s. The control is a scan of 35 s, which
// outlasts the 30 s that a read waits.
import { Postgres, Node, atExit, sleep, until } from '../lib.mjs';

const name = 'fill-slower-than-two-minutes-never-ends';
const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
process.on('uncaughtException', (error) => end(2, `set-up failed: ${error.stack}`));

const pg = new Postgres({ shared_buffers: '32MB', max_parallel_workers_per_gather: 0 }),
  seconds = { quick: 35, slow: 125 },
  scans = { quick: 0, slow: 0 };
const db = await pg.database(
  'app',
  Object.keys(seconds)
    .map(
      (table) =>
        `CREATE TABLE ${table} AS SELECT i AS id, i AS g FROM generate_series(1, 2000000) i; ALTER TABLE ${table} ADD PRIMARY KEY (id); ANALYZE ${table}`,
    )
    .join(';'),
);
const node = new Node('node', pg.url('app')),
  paused = new Set(),
  seen = new Set();
if (!(await node.healthy())) end(2, node.tail());
for (const table in seconds)
  if ((await node.shape({ table, where: 'id = 1' })).status !== 200) end(2, 'a first sync by the primary key failed');
atExit(() => paused.forEach((pid) => process.kill(pid, 'SIGCONT')));
(async () => {
  for (; ; await sleep(3))
    for (const { pid, query, query_start } of (
      await db.query(`SELECT pid, query, query_start FROM pg_stat_activity
    WHERE backend_type = 'client backend' AND state = 'active' AND pid <> pg_backend_pid() AND query ~ '"(quick|slow)"' AND query ~ '"g" = ' AND now() - query_start > '10 ms'`)
    ).rows) {
      const table = /"(quick|slow)"/.exec(query)[1];
      if (seen.has(pid + query_start)) continue;
      seen.add(pid + query_start);
      scans[table]++;
      paused.add(+pid);
      process.kill(+pid, 'SIGSTOP');
      setTimeout(() => {
        paused.delete(+pid);
        process.kill(+pid, 'SIGCONT');
      }, seconds[table] * 1000);
    }
})();
const syncs = (table) =>
  until(async () => (await node.shape({ table, where: 'g = 7' }, 5000)).text.includes('"g":"7"'), 140000, 500);
const [control, done] = await Promise.all([syncs('quick'), syncs('slow')]);
if (!control || scans.quick !== 1 || !scans.slow)
  end(2, `the control failed, or the scans were not caught: ${JSON.stringify(scans)}`);
if (!done)
  end(
    1,
    `FAIL ${name}: 140 s after asking, the client of a 125 s scan had no rows, and the engine had begun that scan ${scans.slow} times. A scan of 35 s was done once and gave its rows`,
  );
end(0, `ok ${name}`);
