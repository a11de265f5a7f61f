// The operator's last file is dropped in favour of an earlier one. A node is signalled with a leaking file while it is paused or cut
// off. Later another is restarted with a tight file, which waits for its migration. The earlier change then arrives, the restarted
// node turns healthy and serves the leak, and the tight file is not applied even after the migration.
// Promise: N37 and P82; docs/permissions.md, a node "fails its health check until the file fits the database"; B6.
// Trigger: the earlier change arrives after the restart. Control: it arrives before.
// Cause: State::take (crates/http/src/access/in_force.rs) gives up the file of the start at any change that arrives once the node has
// caught up. It does not compare their dates.
import {
  LOOSE,
  TIGHT,
  broken,
  deployment,
  given,
  gives,
  health,
  need,
  reload,
  restart,
  shapeOf,
  sleep,
  until,
  verdict,
} from './support.mjs';

async function deploy(name, isLate) {
  const { db, serve, stop } = await deployment(name),
    [one, other] = ['one', 'other'].map((label) => serve(label, TIGHT));
  for (const node of [one, other]) await gives(await node.ready(), '[1]');
  await sleep(1000);
  other.signal('SIGSTOP');
  reload(other, LOOSE);
  await sleep(2000);
  if (!isLate) {
    other.signal('SIGCONT');
    await gives(other, '[1,2]');
  }
  await restart(one, shapeOf('owner = $1 AND NOT archived'));
  await need('the file does not wait for its migration', async () => (await health(one)).text.includes('archived'));
  if (isLate) other.signal('SIGCONT');
  await sleep(3000);
  await db.query('ALTER TABLE tasks ADD archived bool NOT NULL DEFAULT false');
  await until(async () => (await given(one)) === '[1]', 8000);
  const ids = await given(one);
  console.log(`${name}: the restarted node gives ann ${ids}, and says ${(await health(one)).text}`);
  await stop();
  return ids;
}
if ((await deploy('control', false)) !== '[1]') broken('the control does not serve the last file');
verdict((await deploy('trigger', true)) === '[1,2]' && 'the earlier change stays, and gives ann [1,2]');
