// After a short outage, a tab with a valid token loses its rows and has a 401 for good, because another tab's token has expired.
// The tutorial keeps a token for each tab. In the outage the other tab takes the lead, since the leader is not live. The first tab then
// never takes it back while the other is visible, since it "has tried". `refresh()` does not help, and its writes stop. Promises P35, P46 and D48.
import { broken, device, sign, stack, stateOf, until, verdict, write } from '../writes/support.mjs';

const { engine, note, load } = await stack();

// Returns the state of the first tab, if it has not recovered 20 s after the outage.
async function recover(sub, seconds) {
  await note(sub, sub, 'one');
  const browser = await device(),
    page = await load(browser, { token: sign({ sub }) });
  const other = await load(
    browser,
    { token: sign({ sub, exp: Math.ceil(Date.now() / 1000 + seconds) }) },
    { live: false },
  );
  await until(async () => (await stateOf(other)).status === 'live', 10000);
  // The outage lasts until the other tab tries to connect, or for 15 s.
  const outage = other.waitForEvent('websocket', { timeout: 15000 }).catch(() => {});
  await engine.kill('SIGTERM');
  await outage;
  engine.start();
  await engine.ready();
  await write(page, 'rename', { id: sub, title: 'two' });
  await page.evaluate(() => client.refresh());
  const isWell = ({ status, pending }) => status === 'live' && pending === 0,
    state = (await until(async () => isWell(await stateOf(page)), 20000)) ? null : await stateOf(page);
  await browser.close();
  return state;
}

const control = await recover('ben', 3600);
if (control) broken(`the control failed: ${JSON.stringify(control)}`);
const state = await recover('ada', -60);
verdict(
  state &&
    `20 s after the outage, a tab with a valid token is "${state.status}" with ${state.titles.length} rows and ${state.pending} unsent write: ${state.error}`,
);
