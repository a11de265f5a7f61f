// A store node whose disk is full still announces itself, so it stays an owner of its shards for ever, and is waited
// for for ever. With one such node, a client whose offset has expired gets 503 and never its 409. With two, a third of
// all groups cannot be read, although a healthy node is idle, Postgres has the rows and the serve node's health check
// says 200. Killing the full nodes cures both. That is a stall without end, and breaks the promise of --peer-patience.
// It needs `cc`.
import { execFileSync } from 'node:child_process';
import fs from 'node:fs';
import { Postgres, Node, dir, env, nats, port, sleep, until } from '../lib.mjs';

const name = 'full-stores-keep-their-shards',
  GROUPS = 20,
  WAIT = 30000;
const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
process.on('uncaughtException', (error) => end(2, `set-up failed: ${error.stack}`));

// While the file named by FULL exists, writes to the store's files fail for lack of space.
execFileSync('cc', ['-shared', '-fPIC', '-o', `${dir}/disk.so`, '-xc', '-'], {
  input: `#define _GNU_SOURCE
  #include <errno.h>
  #include <stdio.h>
  #include <stdlib.h>
  #include <string.h>
  #include <unistd.h>
  #include <sys/syscall.h>
  static int is_full(int file) { char link[64], path[4096] = ""; if (access(getenv("FULL"), F_OK)) return 0;
    sprintf(link, "/proc/self/fd/%d", file); return readlink(link, path, 4095) > 0 && (strstr(path, "/rows/") || strstr(path, "/history/")) && (errno = ENOSPC); }
  ssize_t write(int file, const void *bytes, size_t count) { return is_full(file) ? -1 : syscall(SYS_write, file, bytes, count); }
  ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) { return is_full(file) ? -1 : syscall(SYS_pwrite64, file, bytes, count, at); }`,
});
const pg = new Postgres({ shared_buffers: '64MB' }),
  db = await pg.database(
    'app',
    `CREATE TABLE t (id int PRIMARY KEY, g int, n int); CREATE INDEX ON t (g);
  INSERT INTO t SELECT i, i, 0 FROM generate_series(1, 2000) i; ANALYZE`,
  );
const bus = nats(1),
  flags = (roles) => [
    '--nats',
    bus.url,
    '--roles',
    roles,
    '--peer-listen',
    `127.0.0.1:${port()}`,
    '--peer-patience',
    '5s',
    '--retention',
    '6s',
    '--replay-age',
    '6s',
    '--cache-max-age',
    '1s',
    '--linger',
    '1s',
  ];
const front = new Node('front', pg.url('app'), flags('ingest,serve'));
const stores = [0, 1, 2].map((i) => {
  Object.assign(env, { LD_PRELOAD: `${dir}/disk.so`, FULL: `${dir}/full${i}` });
  return new Node(`node${i}`, null, flags('store'));
});
delete env.LD_PRELOAD;
for (const node of [front, ...stores]) if (!(await node.healthy())) end(2, node.tail());
// One live client keeps the table's arrangement in use, and the table keeps changing.
(async () => {
  for (let p = {}; ; await sleep(200))
    await db
      .query('UPDATE t SET n = n + 1 WHERE id > 1950')
      .then(() => front.shape({ table: 't', where: 'g = 2000', ...p }))
      .then(
        (r) =>
          (p =
            r.status === 200
              ? { handle: r.headers.get('electric-handle'), offset: r.headers.get('electric-offset'), live: true }
              : {}),
        () => {},
      );
})();
const each = (first, ask) =>
  Promise.all(Array.from({ length: GROUPS }, (_, i) => ask({ table: 't', where: `g = ${first + i}` }, i)));
// How many of the requests have had neither a 200 nor a 409 in that time.
const stuck = async (first, ms, more = () => ({})) =>
  (
    await each(first, (shape, i) =>
      until(async () => [200, 409].includes((await front.shape({ ...shape, ...more(i) }, 8000)).status), ms, 300),
    )
  ).filter((done) => !done).length;
await sleep(2000);
const old = await each(1, (shape) => front.shape(shape)),
  place = (i) => ({ handle: old[i].headers.get('electric-handle'), offset: old[i].headers.get('electric-offset') });
if (old.some((reply) => reply.status !== 200)) end(2, 'a first sync failed');
if (
  !(await until(
    async () => (await front.shape({ table: 't', where: 'g = 1', ...place(0) })).status === 409,
    40000,
    4000,
  ))
)
  end(2, 'the offsets did not expire');

fs.writeFileSync(`${dir}/full0`, '');
await sleep(3000);
const resumes = await stuck(1, WAIT, place);
fs.writeFileSync(`${dir}/full1`, '');
await sleep(3000);
const syncs = await stuck(101, WAIT),
  health = (await front.get('/v1/health')).status;
await stores[0].kill();
await stores[1].kill();
if ((await stuck(101, 25000)) + (await stuck(1, 15000, place)))
  end(2, 'the control failed: requests were stuck with the full nodes dead');
if (resumes || syncs)
  end(
    1,
    `FAIL ${name}: for ${WAIT / 1000} s, with --peer-patience 5s, ${resumes} of ${GROUPS} expired resumes got no 409 while one disk was full, and ${syncs} of ${GROUPS} first syncs got no rows while two were (health ${health}). All were answered once those nodes were killed`,
  );
end(0, `ok ${name}`);
