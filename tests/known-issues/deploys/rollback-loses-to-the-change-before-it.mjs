// A rollback is undone by an earlier change that was still on its way. A leaking file is in force, and the leader is down. The operator
// signals one node with a second file, which leaks too. Then they put the first, tight file back on every disk and signal another
// node. When the leader returns, every node serves the second file, which no disk has.
// Promise: N37 and P82, "SIGHUP can go back"; B6, a restart never costs a right answer.
// Trigger: the rollback is to a file that has been in force before, and the other change takes longer to check.
// Control: the same, with a comment added to the file of the rollback.
// Cause: ShapesVersion::is_after (crates/model/src/named_shapes.rs) ignores the dates if one version lists the other's file as
// replaced. The earlier change lists the tight file because that was replaced long ago. `is_repeated` covers only the file in force.
import {
  LOOSE,
  OTHER,
  TASKS,
  TIGHT,
  broken,
  deployment,
  file,
  given,
  gives,
  reload,
  sleep,
  verdict,
} from './support.mjs';
const tables = Array.from({ length: 60 }, (_, i) => `t${i}`);
const SQL = TASKS + tables.map((it) => `; CREATE TABLE ${it} (id int PRIMARY KEY, owner text)`).join('');
const SECOND = LOOSE + tables.map((it) => OTHER.replace('own]', `${it}]`).replace('tasks', it)).join('');

async function rollBack(name, rollback) {
  const { core, serve, stop } = await deployment(name, SQL),
    [one, other] = ['one', 'other'].map((label) => serve(label, TIGHT));
  for (const node of [one, other]) await gives(await node.ready(), '[1]');
  let ids = '[1]';
  // The two changes race, so there are three tries.
  for (let round = 0; round < 3 && ids === '[1]'; round++) {
    reload(one, `${LOOSE}# ${round}`);
    await gives(other, '[1,2]');
    await core.kill();
    reload(one, `${SECOND}# ${round}`);
    await sleep(2000);
    file(`${one.name}.toml`, rollback(round));
    reload(other, rollback(round));
    await sleep(500);
    core.start();
    for (const node of [core, one, other]) await node.ready();
    await sleep(3000);
    console.log(`${name}: ann is given ${(ids = await given(other))}`);
  }
  await stop();
  return ids;
}
if ((await rollBack('control', (round) => `${TIGHT}# ${round}`)) !== '[1]') broken('the control was not rolled back');
verdict(
  (await rollBack('trigger', () => TIGHT)) === '[1,2]' && 'after the rollback, the earlier change gives ann [1,2]',
);
