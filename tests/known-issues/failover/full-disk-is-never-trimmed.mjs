// A burst of writes fills a single process's disk, mostly with its own saved log. Those records soon pass --replay-age,
// but the log is trimmed only after an append has succeeded, and no append can succeed before it is trimmed. So the
// process stalls for good, and Postgres keeps its WAL, although nearly all of the disk holds what should have been
// dropped. It needs `unshare`, to give the engine a small disk. CONTROL=1 makes the same writes slowly.
import { execFileSync } from 'node:child_process';
import fs from 'node:fs';
import { BIN, Node, Postgres, Proc, dir, env, port, sleep } from '../lib.mjs';
import { Shape, need, verdict } from './replicas.mjs';

const NAME = 'full-disk-is-never-trimmed';

const pg = new Postgres({ shared_buffers: '32MB' });
const db = await pg.database(
  'app',
  `CREATE TABLE notes (id int PRIMARY KEY, n int, body text); INSERT INTO notes SELECT i, 0, '' FROM generate_series(0, 400) i`,
);
const disk = `${dir}/disk`,
  listen = port();
fs.mkdirSync(disk);
const node = Object.assign(
  new Proc('engine', 'unshare', [
    process.getuid() ? '-Urm' : '-m',
    'sh',
    '-c',
    'mount -t tmpfs -o size=48m none "$0" && exec "$@"',
    disk,
    BIN,
    'serve',
    '--database-url',
    pg.url('app'),
    '--listen',
    `127.0.0.1:${listen}`,
    '--data-dir',
    disk,
    '--insecure',
    '--threads',
    2,
    '--replay-age',
    '10s',
    '--replay-bytes',
    '128MiB',
    '--history-bytes',
    '4MiB',
  ]),
  { port: listen, get: Node.prototype.get, shape: Node.prototype.shape, healthy: Node.prototype.healthy },
);
await need('the engine starts', () => node.healthy());
const client = new Shape({ table: 'notes', where: 'id = 0' });
await need('a first sync', () => client.reach(node));

// About 56 MB of changes.
for (let i = 0; i < 70; i++) {
  await db.query(
    `UPDATE notes SET body = (SELECT string_agg(md5(random()::text || id || part), '') FROM generate_series(1, 32) part) WHERE id > 0`,
  );
  await sleep(env.CONTROL ? 600 : 60);
}
await db.query('UPDATE notes SET n = 1 WHERE id = 0');
const end = await db.one('SELECT pg_current_wal_lsn()'),
  began = Date.now();
const hasRecovered = async () =>
  (await db.one(`SELECT confirmed_flush_lsn >= '${end}' FROM pg_replication_slots`)) === 't' &&
  (await new Shape(client.params).step(node)).isUpToDate;
while (Date.now() - began < 70000) {
  if (await hasRecovered()) verdict(NAME, false);
  await sleep(1000);
}
const usage = execFileSync('du', ['-sm', 'log', 'store'], { cwd: `/proc/${node.child.pid}/root${disk}` })
  .toString()
  .trim()
  .replace(/(\d+)\t(\w+)/g, '$2 $1 MB')
  .replace('\n', ', ');
const health = await node.get('/v1/health');
verdict(
  NAME,
  `70 s after the last write, with --replay-age 10s, the disk had ${usage}, and health was ${health.status} ${health.text.slice(0, 200)}. The old records should have been dropped`,
);
