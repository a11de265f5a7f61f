// If the engine reconnects while a large transaction is open, Postgres writes all of it to its own disk to decode it again. If there is no room for
// that, the walsender fails, and the engine tries again for ever. No client gets any change, long after the transaction has ended, and each attempt
// fills Postgres's disk.
// Promises: a node can be restarted with SIGTERM within 2 s, and within 60 s of the end of other failures every node is healthy (guarantees.md, 4).
// postgres.md asks for room for open transactions only on the ingest node's disk.
// Trigger: one restart of the engine during a backfill, while pg_replslot has less room than the decoded transaction. Here that is 32 MB.
// Control: the same backfill on the same disk with no restart. A refetch would be a right answer too.
// Cause: `NOT_THE_LOGS_FAULT` in crates/postgres/src/stuck.rs has class 53, so such a failure is never counted, and `Election::run` retries within a second.
// It needs `unshare`, to give Postgres a small disk.
import { execFileSync, spawnSync } from 'node:child_process';
import fs from 'node:fs';
if (!process.env.HAS_OWN_MOUNTS)
  process.exit(
    spawnSync('unshare', ['-m', process.execPath, process.argv[1]], {
      stdio: 'inherit',
      env: { ...process.env, HAS_OWN_MOUNTS: '1' },
    }).status ?? 2,
  );
const { Postgres, atExit, sleep, until } = await import('../lib.mjs'),
  { agrees, broken, engine, follow, verdict } = await import('../common.mjs');

const pg = new Postgres({ shared_buffers: '64MB', max_slot_wal_keep_size: '2GB' }),
  slots = `${pg.data}/pg_replslot`,
  { uid, gid } = fs.statSync(pg.data);
execFileSync('mount', ['-t', 'tmpfs', '-o', `size=32m,mode=700,uid=${uid},gid=${gid}`, 'none', slots]);
atExit(() => execFileSync('umount', ['-l', slots]));
const db = await pg.database(
    'app',
    `CREATE TABLE notes (id int PRIMARY KEY, n int, body text); INSERT INTO notes SELECT i, 0, md5(i::text) FROM generate_series(1, 200000) i;
  CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0); ANALYZE`,
  ),
  job = await pg.connect('app');
const node = await engine(pg.url('app')),
  bystander = await follow(node, { table: 'counters' });
await follow(node, { table: 'notes', where: 'id = 1' });
const arrives = async (ms) => {
  await db.query('UPDATE counters SET n = n + 1');
  return agrees(db, bystander, ms);
};
async function backfill(meanwhile) {
  await job.query('BEGIN; UPDATE notes SET n = n + 1');
  for (let i = 0; i < 6; i++) {
    if (!(await arrives(20000))) broken('a change was held up by an open transaction');
    await sleep(500);
  }
  await meanwhile?.();
  await job.query('COMMIT');
  return arrives(70000);
}

if (!(await backfill())) broken(`the control did not arrive: ${node.tail(2)}`);
await until(
  async () => {
    await db.query('CHECKPOINT');
    await arrives(5000);
    return (await db.one('SELECT pg_current_wal_lsn() - restart_lsn < 1e6 FROM pg_replication_slots')) === 't';
  },
  30000,
  500,
);
if (
  await backfill(async () => {
    await node.kill('SIGTERM');
    node.start();
    await sleep(2000);
  })
)
  verdict([]);
const fillings = fs.readFileSync(pg.log, 'utf8').match(/ERROR.*No space left on device/g)?.length ?? 0,
  health = await node.get('/v1/health');
execFileSync('mount', ['-o', 'remount,size=400m', slots]);
verdict(
  `no change came for 70 s after the commit, and the engine had Postgres fill its disk ${fillings} times. Health was ${health.status}. With a larger disk it ${(await arrives(30000)) ? 'recovered' : 'still did not recover'}`,
);
