// The store keeps the key of every group that was ever asked for in memory and on disk, and counts an empty group as 0
// bytes, both for --held-bytes and for source_bytes_per_user. So one user with a token, asking for subsets by long ids
// that do not exist, grows the node without limit, and a restart loads it all again. That breaks "no single user can
// use up a node's memory" and "every queue, cache and history has a bound".
import crypto from 'node:crypto';
import fs from 'node:fs';
import { SignJWT } from 'jose';
import { BIN, Postgres, Proc, dir, port, sleep, until } from '../lib.mjs';

const name = 'keys-of-empty-groups-are-unbounded',
  REQUESTS = 2500,
  KEY_BYTES = 200000;
const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
process.on('uncaughtException', (error) => end(2, `set-up failed: ${error.stack}`));

const pg = new Postgres({ shared_buffers: '64MB' }),
  key = 'k'.repeat(32),
  address = `127.0.0.1:${port()}`;
await pg.database(
  'app',
  `CREATE TABLE doc (id text PRIMARY KEY, owner int, title text); CREATE INDEX ON doc (owner);
  INSERT INTO doc SELECT i, i % 2, 't' FROM generate_series(1, 20000) i; ANALYZE`,
);
fs.writeFileSync(
  `${dir}/shapes.toml`,
  '[shapes.mine]\ntable = "doc"\nwhere = "owner = $1"\nparams = [{ claim = "sub" }]\n',
);
const node = new Proc('node', BIN, [
  'serve',
  '--database-url',
  pg.url('app'),
  '--listen',
  address,
  '--data-dir',
  `${dir}/node`,
  '--threads',
  2,
  '--drain-notice',
  '0s',
  '--secret',
  's'.repeat(32),
  '--jwt-secret',
  key,
  '--shapes',
  `${dir}/shapes.toml`,
  '--named-shapes-only',
  '--held-bytes',
  '16MiB',
]);
const healthy = () => until(async () => (await fetch(`http://${address}/v1/health`)).status === 200, 60000);
const memory = () =>
  Number(/RssAnon:\s+(\d+)/.exec(fs.readFileSync(`/proc/${node.child.pid}/status`, 'utf8'))[1]) >> 10;
if (!(await healthy())) end(2, node.tail());

const token = await new SignJWT({})
  .setProtectedHeader({ alg: 'HS256' })
  .setSubject('1')
  .setExpirationTime('1h')
  .sign(Buffer.from(key));
const headers = { authorization: `Bearer ${token}`, 'content-type': 'application/json' },
  url = `http://${address}/v1/shapes/mine?log=changes_only`;
const first = await fetch(`${url}&offset=now`, { headers });
await first.text();
const place = `&handle=${first.headers.get('electric-handle')}&offset=${first.headers.get('electric-offset')}`,
  statuses = {};

async function subset(id) {
  const r = await fetch(url + place, {
    method: 'POST',
    headers,
    body: JSON.stringify({ where: 'id = $1', params: { 1: id } }),
  });
  statuses[r.status] = (statuses[r.status] ?? 0) + 1;
  return r.text();
}

if (!(await subset('1')).includes('"id":"1"')) end(2, `an ordinary subset failed: ${JSON.stringify(statuses)}`);
const before = memory();
for (let sent = 0; sent < REQUESTS; sent += 10)
  await Promise.all(Array.from({ length: 10 }, () => subset(crypto.randomBytes(KEY_BYTES / 2).toString('hex'))));
await sleep(3000);
const after = memory();
await node.kill('SIGTERM');
node.start();
if (!(await healthy())) end(2, node.tail());
await sleep(3000);
const restarted = memory();
// The LSM tree's caches and the request buffers are bounded, and fit well within this.
if (restarted > before + 350)
  end(
    1,
    `FAIL ${name}: one user's ${REQUESTS} subsets (${JSON.stringify(statuses)}) took the node from ${before} to ${after} MiB, and it has ${restarted} MiB after a restart with no client. --held-bytes is 16MiB, and the user should have been refused or the groups evicted`,
  );
end(0, `ok ${name}`);
