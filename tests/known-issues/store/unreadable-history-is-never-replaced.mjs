// A bad sector, or any damage on a file system with checksums, shows as EIO and not as wrong bytes. The store takes
// that for a passing failure: it closes its disk, opens it again with the same file, and closes it again at the next
// resume. That client never gets its changes or a 409, and its retries keep the store out of service for everybody. The
// control is the same file with wrong bytes, from which the node recovers. That breaks "a store node whose disk is
// corrupt recovers by itself". It needs `cc`.
import { execFileSync } from 'node:child_process';
import fs from 'node:fs';
import { Postgres, Node, dir, env, sleep, until } from '../lib.mjs';

const name = 'unreadable-history-is-never-replaced';
const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
process.on('uncaughtException', (error) => end(2, `set-up failed: ${error.stack}`));

// Reads of the file that has the hard link `bad` fail. A new file of the same name is sound.
execFileSync('cc', ['-shared', '-fPIC', '-o', `${dir}/disk.so`, '-xc', '-'], {
  input: `#define _GNU_SOURCE
  #include <errno.h>
  #include <unistd.h>
  #include <sys/stat.h>
  #include <sys/syscall.h>
  ssize_t pread64(int file, void *bytes, size_t count, off64_t at) { struct stat bad, own;
    if (!stat("${dir}/bad", &bad) && !fstat(file, &own) && bad.st_ino == own.st_ino) return errno = EIO, -1;
    return syscall(SYS_pread64, file, bytes, count, at); }`,
});
const pg = new Postgres({ shared_buffers: '32MB' }),
  db = await pg.database('app', 'CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)');
env.LD_PRELOAD = `${dir}/disk.so`;
const node = new Node('node', pg.url('app')),
  history = `${node.data}/store/history`;
const restart = async () => {
  await sleep(2500);
  await node.kill();
  node.start();
  if (!(await node.healthy())) end(2, node.tail());
};

// Returns whether a client that missed one update gets an answer within 30 s, once the file with that update has been
// damaged.
async function isAnswered(n, damage) {
  const first = await until(async () => {
    const r = await node.shape({ table: 't' });
    return r.status === 200 && r;
  }, 30000);
  await db.query(`UPDATE t SET n = ${n}`);
  await restart();
  await restart(); // The file is now sealed, and is in no cache.
  for (const file of fs
    .readdirSync(history)
    .sort((a, b) => b - a)
    .slice(0, 1))
    damage(`${history}/${file}`);
  const from = {
    table: 't',
    handle: first.headers.get('electric-handle'),
    offset: first.headers.get('electric-offset'),
  };
  return until(
    async () => {
      const r = await node.shape(from, 10000);
      return r.status === 409 || (r.status === 200 && r.text.includes(`"n":"${n}"`));
    },
    30000,
    500,
  );
}

if (!(await isAnswered(1, (file) => fs.writeFileSync(file, Buffer.alloc(fs.statSync(file).size)))))
  end(2, `the control failed: ${node.tail(3)}`);
if (!(await isAnswered(2, (file) => fs.linkSync(file, `${dir}/bad`)))) {
  const failures = /^sharedview_store_disk_failures_total (\d+)/m.exec((await node.get('/metrics')).text)?.[1];
  end(
    1,
    `FAIL ${name}: a resume got neither its change nor a 409 in 30 s, and the store went out of service ${failures} times. With wrong bytes in that file, it recovered`,
  );
}
end(0, `ok ${name}`);
