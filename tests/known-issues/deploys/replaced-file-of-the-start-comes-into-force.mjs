// A file that the operator has replaced comes into force on every node, although no disk has it any more. A serve node is restarted
// with a file that waits for a migration, and that also leaks. The operator mends the file and signals the node. When the migration
// runs, the whole cluster serves the leaking file, and stays healthy.
// Promise: N37 and P82; docs/permissions.md, a node "fails its health check until the file fits the database".
// Trigger: the mended file is signalled before the migration, so it is refused too.
// Control: the node is restarted with the mended file.
// Cause: after any refusal, Keeper::take_changes (crates/sharedview/src/shapes/keeper.rs) retries `first_instruction`, which has the
// file of the start, and not the last one that it was given.
import {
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
  verdict,
} from './support.mjs';
const LEAKING = shapeOf('(owner = $1 OR is_shared) AND NOT archived'),
  MENDED = shapeOf('owner = $1 AND NOT archived');

async function deploy(name, mend) {
  const { db, serve, stop } = await deployment(name),
    [one, other] = ['one', 'other'].map((label) => serve(label, TIGHT));
  for (const node of [one, other]) await gives(await node.ready(), '[1]');
  await sleep(1000);
  const waits = () =>
    need('the file does not wait for its migration', async () => (await health(one)).text.includes('archived'));
  await restart(one, LEAKING);
  await waits();
  await mend(one, MENDED);
  await sleep(3000);
  await waits();
  await db.query('ALTER TABLE tasks ADD archived bool NOT NULL DEFAULT false');
  await one.healthy(10000);
  await sleep(2000);
  const ids = await given(other);
  console.log(`${name}: the other node gives ann ${ids}`);
  await stop();
  return ids;
}
if ((await deploy('control', restart)) !== '[1]') broken('the control does not serve the mended file');
verdict((await deploy('trigger', reload)) === '[1,2]' && 'after the migration, the replaced file gives ann [1,2]');
