// A store node with a slow disk falls behind the log gradually, without ever being silent for a second. It goes on
// announcing its shards as complete, so it is still asked first. A move whose rows are not resident waits 5 s there,
// since a hedged read may not fill, before it goes to the healthy copy. docs/guarantees.md promises 3 s while one store
// node is slow. It needs `cc`.
import { execFileSync } from 'node:child_process';
import fs from 'node:fs';
import crypto from 'node:crypto';
import { Postgres, Node, Client, dir, env, nats, port, rng, sleep, until } from '../lib.mjs';

const name = 'lagging-store-is-still-asked-first';
const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
process.on('uncaughtException', (error) => end(2, `set-up failed: ${error.stack}`));

// While the file `is-slow` exists, each write to the history takes 150 ms.
execFileSync('cc', ['-shared', '-fPIC', '-o', `${dir}/slow.so`, '-xc', '-'], {
  input: `#define _GNU_SOURCE
  #include <unistd.h>
  #include <sys/syscall.h>
  ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) { if (!access("${dir}/is-slow", F_OK)) usleep(150000); return syscall(SYS_pwrite64, file, bytes, count, at); }`,
});
const pg = new Postgres({ shared_buffers: '64MB' }),
  db = await pg.database(
    'app',
    `
  CREATE TABLE member (usr int, project int, PRIMARY KEY (usr, project));
  CREATE TABLE task (id serial PRIMARY KEY, project int, title text); CREATE INDEX ON task (project);
  INSERT INTO task (project, title) SELECT i, 't' FROM generate_series(1, 5000) i; ANALYZE`,
  );
const bus = nats(1),
  flags = (roles) => ['--nats', bus.url, '--roles', roles, '--peer-listen', `127.0.0.1:${port()}`];
const front = new Node('front', pg.url('app'), flags('ingest,serve')),
  healthy = new Node('healthy', null, flags('store'));
env.LD_PRELOAD = `${dir}/slow.so`;
const slow = new Node('slow', null, flags('store'));
delete env.LD_PRELOAD;
for (const node of [front, healthy, slow]) if (!(await node.healthy())) end(2, node.tail());
const client = new Client({ table: 'task', where: 'project IN (SELECT project FROM member WHERE usr = 1)' }, [front], {
  random: rng(1),
});
if (!(await until(() => client.since, 20000))) end(2, 'the live client did not start');
await sleep(2000);

// Somebody else's project gets 15 tasks of 9 KB a second.
(async () => {
  for (const writer = await pg.connect('app'); ; await sleep(60))
    await writer.query(`INSERT INTO task (project, title) VALUES (0, '${crypto.randomBytes(4500).toString('hex')}')`);
})();
let project = 0;

async function slowestMove(count) {
  let slowest = 0;
  for (let i = 0; i < count && slowest < 4000; i++) {
    await db.query(`INSERT INTO member VALUES (1, ${++project})`);
    const committed = Date.now();
    await until(() => client.rows.size === project, 20000, 5);
    slowest = Math.max(slowest, Date.now() - committed);
    await sleep(1600);
  }
  return slowest;
}

const control = await slowestMove(5);
if (control > 1500) end(2, `the machine is too busy: a move took ${control} ms`);
fs.writeFileSync(`${dir}/is-slow`, '');
await sleep(15000);
const seen = await slowestMove(12);
if (seen > 3000)
  end(
    1,
    `FAIL ${name}: with one of two store nodes slow, a move of one row took ${seen} ms, where 3000 are allowed. Before, the slowest took ${control} ms`,
  );
end(0, `ok ${name} (${seen} ms)`);
