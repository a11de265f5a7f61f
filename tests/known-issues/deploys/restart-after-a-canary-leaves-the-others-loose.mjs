// A restart with a tighter file does not reach the other nodes that had the same file, if a new node has run with the tighter file
// first. They go on serving revision 1 for good and give no warning. A SIGHUP to the restarted node does not mend it.
// Promise: N37, P82 and P83; docs/permissions.md, "or restart it. Every node that had the same file changes over at one commit".
// Trigger: a canary with an empty directory has started with the new file, which is the first with a `pool`, as the changelog advises.
// Control: the same restart with no canary.
// Cause: State::decide (crates/http/src/access/in_force.rs) has a node that finds its own file in the catalog "join" that version. It
// forgets the version in its data directory, so nothing records that this one was replaced.
import {
  LOOSE,
  TIGHT,
  broken,
  deployment,
  given,
  gives,
  health,
  reload,
  restart,
  sleep,
  until,
  verdict,
} from './support.mjs';
const OLD = `revision = 1\n${LOOSE}`,
  NEW = `pool = "customers"\nrevision = 2\n${TIGHT}`;

async function deploy(name, hasCanary) {
  const { serve, stop } = await deployment(name),
    [one, other] = ['one', 'other'].map((label) => serve(label, OLD));
  for (const node of [one, other]) await gives(await node.ready(), '[1,2]');
  await sleep(1000);
  if (hasCanary) await gives(await serve('canary', NEW).ready(), '[1]');
  await gives(await (await restart(one, NEW)).ready(), '[1]');
  reload(one, NEW);
  await until(async () => (await given(other)) !== '[1,2]', 5000);
  const ids = await given(other);
  console.log(`${name}: the other node gives ann ${ids}, and says ${(await health(other)).text}`);
  await stop();
  return ids;
}
if ((await deploy('control', false)) !== '[1]') broken('the control does not reach the other node');
verdict((await deploy('trigger', true)) === '[1,2]' && 'the other node still gives ann [1,2]');
