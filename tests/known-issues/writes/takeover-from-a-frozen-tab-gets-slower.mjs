// When a user goes back and forth between two tabs, and the browser freezes the one that is left, the tab in front waits twice as long each time for its changes.
//
// The promise: "If the tab that has the connection closes or freezes, another takes over within 1.5 s" (docs/client.md#saving-rows-on-the-device).
// The trigger: the fourth and fifth freezes within 30 s. The control: the first.
// The cause: `leniency` in clients/typescript/src/device/tabs.ts doubles with each leader that was deposed and woke up again.
import { broken, device, sign, sleep, stack, stateOf, until, verdict } from './support.mjs';
const { db, note, load } = await stack(),
  browser = await device(),
  session = { token: sign({ sub: 'ada' }) };
await note('plan', 'ada', 'first');
const tabs = [await load(browser, session), await load(browser, session)],
  times = [];
for (const tab of tabs) await (tab.devtools = await browser.newCDPSession(tab)).send('Debugger.enable');
for (let round = 0; round < 5; round++) {
  const [leader, other] = round % 2 ? tabs.toReversed() : tabs;
  const paused = new Promise((resolve) => leader.devtools.once('Debugger.paused', resolve));
  leader.devtools.send('Runtime.evaluate', { expression: 'debugger' });
  await paused;
  const began = Date.now();
  await db.query(`UPDATE notes SET title = '${round}'`);
  await until(async () => `${(await stateOf(other)).titles}` === `${round}`, 30000);
  times.push(Date.now() - began);
  await leader.devtools.send('Debugger.resume');
  await sleep(2000);
}
if (times[0] > 2500) broken(`the control took ${times[0]} ms`);
verdict(Math.max(...times) > 3000 && `five takeovers took ${times.join(', ')} ms`);
