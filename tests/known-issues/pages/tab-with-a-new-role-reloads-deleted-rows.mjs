// With the option `user`, one of two tabs gets a token with a new role, and starts a group of its own. From then on it saves its rows
// where no page looks, even once it is the only tab. `saved()` resolves, but a reload shows the rows that the other tab left behind,
// however old, with those that have since been deleted. After any confirmed write it shows none while offline. Promises P42 and P43.
import fs from 'node:fs';
import http from 'node:http';
import { createRequire } from 'node:module';
import { env, port, until } from '../lib.mjs';
import { token } from '../common.mjs';
import { broken, need, stack, verdict } from './support.mjs';

const app = await stack(),
  sitePort = port(),
  { chromium } = createRequire(`${env.SHAREDVIEW_CLIENT}/package.json`)('playwright-core'),
  browser = await chromium.launch({ executablePath: env.CHROMIUM ?? '/usr/bin/chromium' });
const PAGE = `<!doctype html><script type="module">
  import { createClient } from '/dist/index.js';
  import { indexedDbStore } from '/dist/indexeddb.js';
  window.token = location.search.slice(1);
  window.client = createClient({ url: '${app.engine.url}', token: () => window.token, user: () => 'me', store: indexedDbStore() });
  window.notes = client.query('notes');
</script>`;
http
  .createServer(({ url }, response) => {
    if (!url.startsWith('/dist/')) return response.writeHead(200, { 'content-type': 'text/html' }).end(PAGE);
    response.writeHead(200, { 'content-type': 'text/javascript' }).end(fs.readFileSync(env.SHAREDVIEW_CLIENT + url));
  })
  .listen(sitePort, '127.0.0.1');
const load = (tab, text) => tab.goto(`http://127.0.0.1:${sitePort}/?${text}`),
  shown = (tab) => tab.evaluate(() => notes.rows.map((row) => row.title).join()),
  locks = (tab) => tab.evaluate(async () => (await navigator.locks.query()).held.map(({ name }) => name).join());

// Returns what the second tab shows after a reload, while the engine is out of reach.
async function renewAndReload(user, role) {
  const device = await browser.newContext(),
    [first, second] = [await device.newPage(), await device.newPage()],
    renewed = token(user, 7200, { role });
  await app.note(`${user}1`, user, 'deleted');
  for (const tab of [first, second]) {
    await load(tab, token(user, 3600, { role: 'member' }));
    await need('a tab has no rows', () => shown(tab));
  }
  await second.evaluate((text) => Object.assign(window, { token: text }).client.refresh(), renewed);
  // The tabs may differ for 4 s.
  await until(async () => (await locks(second)).includes('admin'), 12000);
  await first.close();
  await app.db.query('DELETE FROM notes');
  await app.note(`${user}2`, user, 'current');
  await need('the change did not arrive', async () => (await shown(second)) === 'current');
  await second.evaluate(() => client.saved());
  app.engine.signal('SIGSTOP');
  await load(second, renewed);
  const titles = await until(() => shown(second), 5000);
  app.engine.signal('SIGCONT');
  await device.close();
  return titles || 'nothing';
}

const control = await renewAndReload('ben', 'member'),
  titles = await renewAndReload('ada', 'admin');
await browser.close();
if (control !== 'current') broken(`with the same role, the reload showed ${control}`);
verdict(titles !== 'current' && `after saved() had resolved for the note "current", a reload showed "${titles}"`);
