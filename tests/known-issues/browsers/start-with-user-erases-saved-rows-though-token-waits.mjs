// The manual says to let `token` wait for the sign-in library, so that a start does not erase the user's rows, and to give a `user` if `token`
// needs the network. But `user` cannot wait. While the library loads it names nobody, and the client at once erases the saved rows.
// So every reload downloads everything, and one without the network has no rows. Promise P42.
import { broken, device, need, sign, sleep, stack, until, verdict } from '../writes/support.mjs';

const { note, engine, site } = await stack();

// Starts an app whose sign-in library takes a second to find its session on the device.
async function start(page, options) {
  await page.goto(site.url);
  await page.evaluate(async ({ url, sub, token, hasUser }) => {
    const [{ createClient }, { indexedDbStore }] = await Promise.all([
      import('/dist/index.js'),
      import('/dist/indexeddb.js'),
    ]);
    let session;
    const loaded = new Promise((resolve) => setTimeout(() => resolve((session = { sub, token })), 1000));
    window.client = createClient({
      url,
      token: async () => (await loaded).token,
      user: hasUser ? () => session?.sub : undefined,
      store: indexedDbStore(),
    });
    window.notes = client.query('notes');
  }, options);
}

async function showsSavedRows(sub, hasUser) {
  await note(sub, sub, 'one');
  const browser = await device(),
    page = await browser.newPage(),
    options = { url: engine.url, sub, token: sign({ sub }), hasUser },
    hasRows = () => page.evaluate(() => notes.rows.length > 0);
  await start(page, options);
  await need('the first visit did not load', hasRows);
  await page.evaluate(() => client.saved());
  await page.goto('about:blank');
  await sleep(500);
  engine.signal('SIGSTOP');
  await start(page, options);
  const isShown = await until(hasRows, 8000);
  engine.signal('SIGCONT');
  await browser.close();
  return isShown;
}

if (!(await showsSavedRows('ben', false))) broken('without `user`, a reload showed no saved rows');
verdict(!(await showsSavedRows('ada', true)) && 'with `user`, a reload showed no saved rows');
