// A page that a server renders, in Chromium with a store. It has a list of notes, and a badge whose query the server does not load.
import http from 'node:http';
import net from 'node:net';
import { env, port } from '../lib.mjs';
import { device, fromClient, need, sign, sleep, stack } from '../writes/support.mjs';
import { connect, dehydrate } from './support.mjs';

const app = await stack(),
  [linkPort, sitePort] = [port(), port()];
// The browser's way to the engine. New connections wait while it is slow.
let isSlow = false;
net
  .createServer(async (near) => {
    near.on('error', () => {});
    while (isSlow) await sleep(20);
    near.pipe(net.connect(app.engine.port, '127.0.0.1').on('error', () => {})).pipe(near);
  })
  .listen(linkPort, '127.0.0.1');

async function bundle(source, options) {
  const contents = `import React from 'react'; import { ClientProvider, useQuery } from './dist/react.js';
    function Notes() { const { status, rows } = useQuery('notes'); return status === 'loading' ? 'Loading' : rows.map((it) => it.title).sort().join(' '); }
    function Badge() { useQuery('writers'); React.useEffect(() => { window.hasHydrated = true; }); }
    const Lazy = globalThis.document ? React.lazy(() => new Promise((load) => window.loadChunk = () => load({ default: Notes }))) : Notes;
    const page = (client, { initial, isLazy }) => <ClientProvider client={client} initial={initial}>
      <Badge />{isLazy ? <React.Suspense><Lazy /></React.Suspense> : <Notes />}</ClientProvider>; ${source}`;
  const stdin = { contents, loader: 'jsx', resolveDir: env.SHAREDVIEW_CLIENT };
  return (await fromClient('esbuild').build({ stdin, bundle: true, write: false, ...options })).outputFiles[0].text;
}
const server = { exports: {} };
new Function(
  'module',
  'require',
  await bundle(
    "import { renderToString } from 'react-dom/server'; export const render = (...given) => renderToString(page(...given));",
    { format: 'cjs', platform: 'node' },
  ),
)(server, fromClient);
const script = await bundle(`
  import { hydrateRoot } from 'react-dom/client'; import { createClient } from './dist/index.js';
  import { indexedDbStore } from './dist/indexeddb.js'; import { createWrites } from './dist/writes.js';
  const root = document.getElementById('root'); window.seen = [root.textContent];
  new MutationObserver(() => seen.push(root.textContent)).observe(root, { subtree: true, childList: true, characterData: true });
  window.client = createClient({ url: 'http://127.0.0.1:${linkPort}', token: given.token, store: indexedDbStore() });
  window.writes = createWrites(client, { url: '/api', guesses: { markAsSeen() {} } });
  hydrateRoot(root, page(client, given));`);
http
  .createServer(async (request, response) => {
    if (request.url === '/app.js') return response.end(script);
    if (!request.url.startsWith('/page/')) return response.writeHead(503).end();
    const [, , sub, layout] = request.url.split('/'),
      claims = { sub },
      client = connect(app, claims);
    await client.query('notes').ready;
    const given = { initial: dehydrate(client), token: sign(claims), isLazy: layout === 'lazy' };
    response.writeHead(200, { 'content-type': 'text/html' }).end(
      `<!doctype html><div id="root">${server.exports.render(client, given)}</div>
       <script>given = ${JSON.stringify(given)}</script><script src="/app.js"></script>`,
    );
    await client.close();
  })
  .listen(sitePort, '127.0.0.1');

// Returns the texts that the page shows in turn.
export async function visit(user, { isReturning, writes, isLazy }) {
  const browser = await device(),
    page = await browser.newPage(),
    load = (layout) => page.goto(`http://127.0.0.1:${sitePort}/page/${user}/${layout}`),
    isLive = () =>
      need(
        'the page is not live',
        () => page.evaluate(() => client.status === 'live' && client.state().queries.size === 2),
        30000,
      );
  if (isReturning) {
    await app.note(`${user}1`, user, 'deleted');
    await load('whole');
    await isLive();
    await page.evaluate(() => client.saved());
    await page.goto('about:blank');
    await app.db.query('DELETE FROM notes');
  }
  await app.note(`${user}2`, user, 'current');
  isSlow = true;
  await load(isLazy ? 'lazy' : 'whole');
  await need('the page did not hydrate', () => page.evaluate(() => window.hasHydrated));
  if (isLazy) await page.evaluate(() => loadChunk());
  if (writes) await page.evaluate(() => void writes.run('markAsSeen'));
  await sleep(2000);
  isSlow = false;
  await isLive();
  await page.waitForFunction("seen.at(-1) === 'current'");
  const seen = await page.evaluate(() => seen);
  await browser.close();
  return seen.join(', ');
}
