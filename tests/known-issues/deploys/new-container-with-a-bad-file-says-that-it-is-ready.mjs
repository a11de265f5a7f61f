// A second process with a directory of its own answers 202 although its new file names a missing column. The deploy then ends the old
// process, and the new one fails its health check until somebody mends the file. So one typo takes the whole service down.
// Promise: docs/deployment.md, 202 "means that it could take over"; P81, a bad file changes nothing; D88.
// Trigger: the new process has an empty directory, as a new container has, and the files have a `pool` and a `revision`.
// Control: the same with the old process's directory, where the new process exits.
// Cause: Keeper::spawn and Keeper::check_at_start (crates/sharedview/src/shapes/keeper.rs) check a standby's file only if
// `is_new` is Some(true), and an empty directory makes it None.
import {
  TASKS,
  TIGHT,
  broken,
  gives,
  health,
  postgres,
  serving,
  shapeOf,
  sleep,
  started,
  until,
  verdict,
} from './support.mjs';
const server = postgres(),
  revision = (number, shapes) => `pool = "app"\nrevision = ${number}\n${shapes}`;

async function deploy(name, sharesDirectory) {
  await server.database(name, TASKS);
  const old = await started(serving(`${name}_old`, server.url(name), revision(1, TIGHT)));
  await gives(old, '[1]');
  await sleep(1000);
  const next = serving(
    `${name}_new`,
    server.url(name),
    revision(2, shapeOf('onwer = $1')),
    sharesDirectory ? { data: old.data } : {},
  );
  if (!(await until(async () => (await health(next)).status === 202, 5000)))
    return console.log(`${name}: the new process is never ready`);
  await old.kill('SIGTERM');
  if (await next.healthy(15000)) return;
  console.log(`${name}: ${(await health(next)).text}`);
  return 'the new process answered 202, and then never became healthy';
}
if (await deploy('control', true)) broken('the control took over with a bad file');
verdict(await deploy('trigger', false));
