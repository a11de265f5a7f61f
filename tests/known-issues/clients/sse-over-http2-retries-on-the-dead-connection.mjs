// A browser follows a channel by SSE over TLS, and so over HTTP/2. Its connection dies silently, as when the machine behind a TCP
// balancer loses power, while new connections work at once. After 6 s the client drops the request and sends another, but the
// browser puts that on the same dead HTTP/2 connection, and the next ones too. A change arrives only after more than 20 s.
//
// Promises: D38 (changes within 10 s of the node's silent death), P35 (after 6 s of silence it resumes on any node).
// Trigger: `transport: "sse"` or blocked WebSockets, and HTTP/2. Control: the same with Chromium's --disable-http2.
// Cause: `openPost` in src/transports.ts only aborts its request, which resets one stream and keeps the connection.
import { execFileSync } from 'node:child_process';
import path from 'node:path';
import { Postgres, dir, env, sleep, until } from '../lib.mjs';
import { Guarded, JWT_SECRET, broken, token, verdict } from '../common.mjs';
import { SCHEMA, SHAPES } from '../apps/support.mjs';
import { Link } from '../channels/support.mjs';
import { app } from './browser.mjs';
const [key, certificate] = ['key.pem', 'cert.pem'].map((name) => path.join(dir, name));
execFileSync(
  'openssl',
  ['req', '-x509', '-newkey', 'rsa:2048', '-nodes', '-subj', '/CN=127.0.0.1', '-keyout', key, '-out', certificate],
  { stdio: 'pipe' },
);
const postgres = new Postgres(),
  db = await postgres.database('tracker', `${SCHEMA} INSERT INTO issues (id, org_id, title) VALUES (1, 1, 'old')`);
const node = new Guarded('engine', postgres.url('tracker'), SHAPES, [
  '--jwt-secret',
  JWT_SECRET,
  '--tls-certificate',
  certificate,
  '--tls-key',
  key,
]);
env.NODE_TLS_REJECT_UNAUTHORIZED = '0';
node.url = node.url.replace('http', 'https');
await node.ready(); // the certificate is this script's own
const link = new Link(node.port);
async function run(args) {
  const { browser, device } = await app(
    `import { createClient } from './dist/index.js';
    window.issues = createClient({ url: 'https://127.0.0.1:${link.port}', token: '${token('ada', 3600, { org_id: 1 })}', transport: 'sse' }).query('issues');`,
    { args: ['--ignore-certificate-errors', ...args] },
  );
  const page = await (await device())(),
    title = `new ${args}`;
  if (!(await until(() => page.evaluate('issues.status === "live"'), 20000))) broken('the query never went live');
  await sleep(1000);
  link.silence();
  const began = Date.now();
  await db.query(`UPDATE issues SET title = '${title}'`);
  await until(async () => (await page.evaluate('issues.rows[0].title')) === title, 90000);
  const time = Date.now() - began;
  await browser.close();
  return time;
}
const [control, time] = [await run(['--disable-http2']), await run([])];
if (control > 10000) broken(`the control took ${control} ms`);
verdict(
  time > 10000 &&
    `over HTTP/2 the change came ${time} ms after the connection died, and over HTTP/1.1 after ${control} ms`,
);
