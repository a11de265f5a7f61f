// `sharedview dev` refuses a page of another site by its Origin header, but a `no-cors` fetch sends none. That request
// is answered, with `access-control-allow-origin: *` and leave to store it, and without `vary: origin`. The page then
// reads it from the browser's cache with `fetch(url, { cache: "force-cache" })`. That breaks "`dev` answers only pages
// on localhost". With CHROMIUM set to a browser's path, a real page tries it too.
import http from 'node:http';
import { BIN, Postgres, Proc, dir, env, port, sleep, until } from '../lib.mjs';
import { setUpFailed, verdict } from './support.mjs';

const pg = new Postgres();
await pg.database(
  'app',
  `CREATE TABLE users (id int PRIMARY KEY, email text); INSERT INTO users VALUES (1, 'ada@example.com')`,
);
const listen = port(),
  url = `http://localhost:${listen}/v1/shape?table=users&offset=-1`;
new Proc('dev', BIN, [
  'dev',
  '--database-url',
  pg.url('app'),
  '--listen',
  `127.0.0.1:${listen}`,
  '--data-dir',
  `${dir}/dev`,
]);
const get = (headers) =>
  new Promise((ok, no) =>
    http
      .get(url, { family: 4, headers }, (r) => {
        let text = '';
        r.on('data', (d) => (text += d)).on('end', () => ok({ status: r.statusCode, headers: r.headers, text }));
      })
      .on('error', no),
  );
if (!(await until(async () => (await get({})).text.includes('ada@'), 30000)))
  setUpFailed('dev does not serve the table');
if (
  (await get({ origin: 'http://evil.example', 'sec-fetch-site': 'cross-site', 'sec-fetch-mode': 'cors' })).status !==
  403
)
  setUpFailed('a plain fetch from another site is not refused');

// What a browser sends for fetch(url, { mode: "no-cors" }) on a page of another site.
const { status, headers, text } = await get({
  referer: 'http://evil.example/',
  'sec-fetch-site': 'cross-site',
  'sec-fetch-mode': 'no-cors',
  'sec-fetch-dest': 'empty',
});
const isReadable =
  status === 200 &&
  text.includes('ada@') &&
  headers['access-control-allow-origin'] === '*' &&
  !/no-store/.test(headers['cache-control']) &&
  !/origin|\*/i.test(headers.vary ?? '');

let read;
if (env.CHROMIUM) {
  const site = port();
  http
    .createServer((request, response) => {
      if (request.url.startsWith('/report?')) read = decodeURIComponent(request.url.slice(8));
      response.setHeader('content-type', 'text/html').end(`<script type="module">const url = ${JSON.stringify(url)}
      await fetch(url, { mode: "no-cors", credentials: "omit" }).catch(String); await new Promise((r) => setTimeout(r, 500))
      const text = await fetch(url, { cache: "force-cache", credentials: "omit" }).then((r) => r.text(), String); fetch("/report?" + encodeURIComponent(text))</script>`);
    })
    .listen(site, '127.0.0.1');
  const browser = new Proc('browser', env.CHROMIUM, [
    '--headless',
    '--no-sandbox',
    '--disable-gpu',
    '--no-proxy-server',
    '--disable-background-networking',
    `--user-data-dir=${dir}/browser`,
    '--remote-debugging-port=0',
    '--host-resolver-rules=MAP evil.example 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE localhost',
    `http://evil.example:${site}/`,
  ]);
  await until(() => read, 30000);
  await browser.kill('SIGTERM');
  await sleep(500);
  if (!read) setUpFailed(`the browser did not run the page: ${browser.tail(2)}`);
}
verdict(
  read?.includes('ada@')
    ? `a page on evil.example read ${read.match(/\{"id"[^}]*\}/)} in a real browser. It must read nothing`
    : isReadable &&
        `a no-cors request of another site got the rows with access-control-allow-origin: *, cache-control: ${headers['cache-control']} and vary: ${headers.vary}. It must be refused, or be unreadable from the cache`,
);
