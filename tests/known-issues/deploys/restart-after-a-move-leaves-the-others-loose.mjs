// After a move to another database, a restart with a tighter file does not reach the other nodes that had the same file. They serve
// the replaced file for good, and give no warning. The move follows docs/operations.md: stop, delete the log, start again.
// Promise: N37 and P82; docs/permissions.md, "or restart it. Every node that had the same file changes over at one commit".
// Trigger: the node with the new file is the first to start on the new database. (It also happens with the log kept, as after
// pg_upgrade, if that node was down at the last change.)
// Control: the same steps on the same database.
// Cause: ShapesInForce::reject_recalled (crates/http/src/access/in_force.rs) forgets the version in the data directory, since it names
// another database. The new file then replaces nothing, and is not even logged.
import fs from 'node:fs';
import {
  FULL_PG,
  LOOSE,
  TIGHT,
  broken,
  deployment,
  file,
  given,
  gives,
  health,
  psql,
  reload,
  run,
  sleep,
  until,
  verdict,
} from './support.mjs';

async function deploy(name, moves) {
  const { server, log, core, serve, stop } = await deployment(name),
    [one, other] = ['one', 'other'].map((label) => serve(label, TIGHT));
  for (const node of [one, other]) await node.ready();
  for (const node of [one, other]) reload(node, LOOSE);
  for (const node of [one, other]) await gives(node, '[1,2]');
  await sleep(1500);
  await stop();
  if (moves) {
    await server.database(`${name}_new`);
    await psql(server.url(`${name}_new`), (await run(`${FULL_PG}/pg_dump`, [server.url(name)])).out);
    core.args[core.args.indexOf(server.url(name))] = server.url(`${name}_new`);
  }
  await Promise.all(log.procs.map((it) => it.kill()));
  for (const it of log.procs) fs.rmSync(it.data, { recursive: true });
  file(`${one.name}.toml`, `${TIGHT}# new\n`);
  for (const it of [...log.procs, core, one]) it.start();
  await gives(await one.ready(), '[1]');
  other.start();
  await other.ready();
  await until(async () => (await given(other)) !== '[1,2]', 5000);
  const ids = await given(other);
  console.log(`${name}: the other node gives ann ${ids}, and says ${(await health(other)).text}`);
  await stop();
  return ids;
}
if ((await deploy('control', false)) === '[1,2]') broken('the control serves the replaced file');
verdict((await deploy('trigger', true)) === '[1,2]' && 'the other node still gives ann [1,2]');
