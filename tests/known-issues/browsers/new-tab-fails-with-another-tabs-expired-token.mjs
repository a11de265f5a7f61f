// A tab with a valid token gets a 401 for its queries, because an older tab of the same user still has a token that has expired.
// The tutorial keeps a token for each tab, so this is a user who left a tab open overnight and signs in in a new one.
// The new tab follows the old one and takes its refusal for its own: `status` is "error" and `ready` rejects. It takes over 2 s later.
// A tab that was already live loses its rows for those seconds. Promises P31, P32 and N3.
import { broken, device, need, sign, stack, stateOf, verdict } from '../writes/support.mjs';

const { load, site, engine } = await stack();

// Returns why `ready` rejects in a new tab with a valid token, if it does.
async function openBeside(isExpired) {
  const browser = await device(),
    old = await load(browser, { token: sign({ sub: 'ada', ...(isExpired && { exp: 1e9 }) }) }, { live: !isExpired });
  if (isExpired) await need('the old token was not refused', async () => (await stateOf(old)).status === 'error');
  const page = await browser.newPage();
  await page.goto(site.url);
  const refusal = await page.evaluate(
    (options) => {
      start(options);
      return notes.ready.catch((error) => error.message);
    },
    { url: engine.url, token: sign({ sub: 'ada' }) },
  );
  await browser.close();
  return refusal;
}

const control = await openBeside(false);
if (control) broken(`the control failed: ${control}`);
const refusal = await openBeside(true);
verdict(refusal && `ready rejected in a new tab with a valid token: ${refusal}`);
