// The nginx.conf that docs/deployment.md gives operators has `proxy_next_upstream … http_503`, so nginx counts a 503 as
// a failure of the node, and shuns the node for 10 s. But the engine also answers 503 to single requests, as for a
// table that a transaction is using. A few such requests take every node out, and all other clients get 502s. That
// breaks promise 4.
import fs from 'node:fs';
import { SignJWT } from 'jose';
import { BIN, Postgres, Proc, dir, nats, port, sleep, until } from '../lib.mjs';
import { need, projectFile, verdict } from './support.mjs';

const pg = new Postgres(),
  db = await pg.database(
    'app',
    `CREATE TABLE tasks (id int PRIMARY KEY, owner text, n int); CREATE INDEX ON tasks (owner);
  INSERT INTO tasks VALUES (1, 'ada', 0); CREATE TABLE reports (id int PRIMARY KEY)`,
  );
const key = 'k'.repeat(32);
fs.writeFileSync(
  `${dir}/shapes.toml`,
  `[shapes.mine]\ntable = "tasks"\nwhere = "owner = $1"\nparams = [{ claim = "sub" }]\n[shapes.reports]\ntable = "reports"\n`,
);
const { url } = nats(1),
  ports = [port(), port()];
for (const p of ports)
  new Proc(`node${p}`, BIN, [
    'serve',
    '--database-url',
    pg.url('app'),
    '--nats',
    url,
    '--listen',
    `127.0.0.1:${p}`,
    '--peer-listen',
    `127.0.0.1:${port()}`,
    '--threads',
    2,
    '--data-dir',
    `${dir}/node${p}`,
    '--secret',
    's'.repeat(16),
    '--peer-secret',
    'p'.repeat(16),
    '--shapes',
    `${dir}/shapes.toml`,
    '--jwt-secret',
    key,
  ]);
const areHealthy = async () =>
  (await Promise.all(ports.map((p) => fetch(`http://127.0.0.1:${p}/v1/health`)))).every((r) => r.status === 200);
need(await until(areHealthy, 40000), 'the cluster did not start');

const token = (user) =>
  new SignJWT().setProtectedHeader({ alg: 'HS256' }).setSubject(user).setExpirationTime('1h').sign(Buffer.from(key));
const ada = await token('ada'),
  ben = await token('ben');
const ask = (p, shape, token, query = 'offset=-1') =>
  fetch(`http://127.0.0.1:${p}/v1/shapes/${shape}?${query}`, { headers: { authorization: `Bearer ${token}` } });
for (const p of ports) need(await until(async () => (await ask(p, 'mine', ada)).status === 200, 20000), 'a first sync');
const proxy = port();
fs.mkdirSync(`${dir}/nginx`);
fs.writeFileSync(
  `${dir}/nginx/nginx.conf`,
  projectFile('tools/testing/testbed/src/nginx.conf')
    .replace('@servers@', ports.map((p) => `server 127.0.0.1:${p};`).join(' '))
    .replace('@port@', proxy),
);
new Proc('nginx', 'nginx', [
  '-p',
  `${dir}/nginx`,
  '-c',
  'nginx.conf',
  '-e',
  'stderr',
  '-g',
  'daemon off; master_process off;',
]);
need(await until(async () => (await ask(proxy, 'mine', ada)).status === 200, 10000), 'nginx did not start');

// Ada's long polls, which she repeats at once whatever the answer. Returns how late the latest of the next seconds'
// changes is.
let seen = 0,
  written = 0,
  refused = 0;
(async () => {
  for (let query = 'offset=-1'; ;) {
    const r = await ask(proxy, 'mine', ada, query).catch(() => sleep(1e6)),
      text = await r.text();
    if (r.status !== 200) {
      refused++;
      await sleep(100);
      continue;
    }
    for (const { value } of JSON.parse(text)) if (value?.n) seen = Number(value.n);
    query = `offset=${r.headers.get('electric-offset')}&handle=${r.headers.get('electric-handle')}&live=true`;
  }
})();

async function worstDelay() {
  let worst = 0;
  for (let i = 0; i < 5; i++) {
    await db.query(`UPDATE tasks SET n = ${++written}`);
    const at = Date.now();
    await until(() => seen === written, 20000, 10);
    worst = Math.max(worst, Date.now() - at);
    await sleep(100);
  }
  return worst;
}

need((await worstDelay()) < 2000, 'the control was late');

// Ben is the first client of a table that a long transaction is using. docs/operations.md says that he gets 503s. He
// has four tabs open.
const report = await pg.connect('app');
await report.query('BEGIN; SELECT FROM reports');
let statuses,
  delay = 0;
refused = 0;
Promise.all([1, 2, 3, 4].map(async (tab) => (await ask(proxy, 'reports', ben, `offset=-1&tab=${tab}`)).status)).then(
  (all) => (statuses = all),
);
for (const end = Date.now() + 40000; !statuses && Date.now() < end;) delay = Math.max(delay, await worstDelay());
delay = Math.max(delay, await worstDelay());
need(await areHealthy(), 'a node is not healthy');
verdict([
  delay > 2000 &&
    refused &&
    `after one user's four requests (${statuses}), another user got ${refused} errors from nginx, and a change to another table ${delay} ms late, with both nodes healthy. The limit is 2000`,
]);
