// The store removes old history only when a write fails while it is running. If its disk is already full when it opens
// it, as after a restart, it retries for ever and removes nothing, however much old history it has. docs/store.md says
// that it "removes the oldest quarter of its history", and docs/guarantees.md that it "recovers by itself". It needs
// `cc`.
import { execFileSync } from 'node:child_process';
import fs from 'node:fs';
import { Postgres, Node, dir, env, sleep, until } from '../lib.mjs';

const name = 'restart-on-full-disk-never-makes-room';
const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
process.on('uncaughtException', (error) => end(2, `set-up failed: ${error.stack}`));

// While the link `full` leads to a file, writes under store/ fail for lack of space. So removing that file makes room.
// While `later` exists, the monotonic clock is 15 minutes ahead, which ages the history.
execFileSync('cc', ['-shared', '-fPIC', '-o', `${dir}/disk.so`, '-xc', '-'], {
  input: `#define _GNU_SOURCE
  #include <errno.h>
  #include <stdio.h>
  #include <string.h>
  #include <time.h>
  #include <unistd.h>
  #include <sys/syscall.h>
  static int is_full(int file) { char link[64], path[4096] = ""; if (access("${dir}/full", F_OK)) return 0;
    sprintf(link, "/proc/self/fd/%d", file); return readlink(link, path, 4095) > 0 && strstr(path, "/node/store/") && (errno = ENOSPC); }
  ssize_t write(int file, const void *bytes, size_t count) { return is_full(file) ? -1 : syscall(SYS_write, file, bytes, count); }
  ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) { return is_full(file) ? -1 : syscall(SYS_pwrite64, file, bytes, count, at); }
  int clock_gettime(clockid_t clock, struct timespec *time) { int outcome = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_MONOTONIC && !access("${dir}/later", F_OK)) time->tv_sec += 900; return outcome; }`,
});
const pg = new Postgres({ shared_buffers: '64MB' }),
  db = await pg.database('app', 'CREATE TABLE t (id serial PRIMARY KEY, pad text)');
env.LD_PRELOAD = `${dir}/disk.so`;
const node = new Node('node', pg.url('app'), ['--drain-notice', '0s']),
  history = `${node.data}/store/history`;
const works = (ms) =>
  until(
    async () =>
      (await node.shape({ table: 't' }, 3000)).status === 200 && (await node.get('/v1/health')).status === 200,
    ms,
    500,
  );
const restart = async (between) => {
  await node.kill();
  between?.();
  node.start();
};
// Each restart begins another segment of history.
for (let i = 0; i < 3; i++) {
  if (!(await works(30000))) end(2, node.tail());
  await db.query(`INSERT INTO t (pad) SELECT md5(i::text) FROM generate_series(1, 1000) i`);
  await sleep(2500);
  await restart();
}
if (!(await works(30000))) end(2, node.tail());
await sleep(2500);
fs.writeFileSync(`${dir}/later`, '');
await sleep(4000);
await restart(() => fs.rmSync(`${dir}/later`));
if (!(await works(30000))) end(2, node.tail());
const fill = () => {
  const oldest = `${history}/${Math.min(...fs.readdirSync(history))}`;
  fs.rmSync(`${dir}/full`, { force: true });
  fs.symlinkSync(oldest, `${dir}/full`);
  return oldest;
};

// The control: the disk fills while the node runs.
const first = fill();
if (!(await until(() => !fs.existsSync(first), 15000)) || !(await works(15000)))
  end(2, `the running node made no room: ${node.tail()}`);
await sleep(2000);
let second;
await restart(() => (second = fill()));
if (!(await works(25000)))
  end(
    1,
    `FAIL ${name}: 25 s after it started on a full disk the node was still out of service, and had ${fs.existsSync(second) ? 'not removed' : 'removed'} its oldest history, which is 15 minutes old. While it was running, it did so and recovered`,
  );
end(0, `ok ${name}`);
