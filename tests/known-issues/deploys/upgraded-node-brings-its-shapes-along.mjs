// A serve node that is moved from staging to production with its data directory still makes all of production serve staging's file,
// if staging's last change of shapes was made by the last release. Production's own file has not been changed, and it stays healthy.
// Promise: B7; journal/shapes-in-force.md, a version "comes into force in no other" database.
// Trigger: the version in the node's record names no database, as after an upgrade. The last release is not built for these scripts,
// so this one removes that field. Control: the record as this build wrote it.
// Cause: a version of e2cbe868 names no database. Leadership::merge_shapes (crates/ingest/src/named_shapes.rs) gives it one only in
// Postgres, since the catalog does not lack it. So the nodes' records have none, and `is_of` takes such a version for any database's.
import fs from 'node:fs';
import { LOOSE, TIGHT, broken, deployment, file, given, gives, need, reload, sleep, verdict } from './support.mjs';

async function move(name, isUpgraded) {
  const [production, staging] = [await deployment(name), await deployment(`${name}_staging`)];
  const [bystander, moved] = [production.serve('first', TIGHT), staging.serve('moved', TIGHT)];
  for (const node of [bystander, moved]) await gives(await node.ready(), '[1]');
  reload(moved, `revision = 2\n${LOOSE}`);
  const path = `${moved.data}/shapes-in-force.json`,
    record = () => fs.readFileSync(path, 'utf8');
  await need('the change is not recorded', () => record().includes('"database"'));
  await staging.stop();
  if (isUpgraded) fs.writeFileSync(path, record().replace(/,"database":"[^"]*"/, ''));
  file(`${moved.name}.toml`, TIGHT);
  moved.args.splice(-1, 1, name);
  moved.start();
  await moved.healthy(15000);
  await sleep(2000);
  const ids = await given(bystander);
  console.log(`${name}: production gives ann ${ids}`);
  await Promise.all([production.stop(), staging.stop()]);
  return ids;
}
if ((await move('control', false)) !== '[1]') broken('the control changed the shapes');
verdict((await move('trigger', true)) === '[1,2]' && "production serves staging's shape, and gives ann [1,2]");
