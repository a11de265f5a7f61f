// One flipped bit in a serve node's data directory brings a replaced file back on every node. The node was down while the shapes were
// tightened, and it starts with the tight file. Its record now has a higher `revision`, so a SIGHUP with the tight file is ignored too.
// Promise: B7, a node with a damaged disk catches up before it answers; P83.
// Trigger: a bit of the `revision` in shapes-in-force.json. Control: the same restart with no damage.
// Cause: `recall` (crates/sharedview/src/shapes/keeper.rs) believes any record that parses, and the node gives it to the leader. The
// record has no checksum, and its `revision`, `pool` and file id are not compared with its text.
import fs from 'node:fs';
import {
  LOOSE,
  TIGHT,
  broken,
  deployment,
  file,
  given,
  gives,
  health,
  need,
  reload,
  sleep,
  verdict,
} from './support.mjs';
const revision = (number, shapes) => `pool = "app"\nrevision = ${number}\n${shapes}`,
  FIELD = '"!revision":';

async function rejoin(name, isDamaged) {
  const { serve, stop } = await deployment(name),
    [one, other] = ['one', 'other'].map((label) => serve(label, revision(1, LOOSE)));
  for (const node of [one, other]) await gives(await node.ready(), '[1,2]');
  const path = `${one.data}/shapes-in-force.json`;
  await need('the node has no record', () => fs.readFileSync(path).includes('"database"'));
  await one.kill();
  reload(other, revision(2, TIGHT));
  await gives(other, '[1]');
  const record = fs.readFileSync(path);
  if (isDamaged) record[record.indexOf(FIELD) + FIELD.length] ^= 4;
  fs.writeFileSync(path, record);
  file(`${one.name}.toml`, revision(2, TIGHT));
  one.start();
  await one.healthy(15000);
  await sleep(2000);
  reload(other, revision(3, TIGHT));
  await sleep(2000);
  const ids = await given(other);
  console.log(`${name}: the other node gives ann ${ids}, and says ${(await health(other)).text}`);
  await stop();
  return ids;
}
if ((await rejoin('control', false)) !== '[1]') broken('the control does not serve the tight file');
verdict((await rejoin('trigger', true)) === '[1,2]' && 'the other node gives ann [1,2] again');
