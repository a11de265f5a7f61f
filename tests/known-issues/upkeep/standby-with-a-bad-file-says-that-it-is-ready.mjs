// A process that is to replace another answers 202, although one of its file's shapes cannot be served. The deploy then stops
// the old process, as the manual says, and the new one fails its health check for good. So one bad new shape takes every
// shape away from the load balancer.
// Promise: D88, a second process "answers 202 only if it could" take over; P81, "a bad file changes nothing".
// Trigger: a new shape whose table the migration has yet to make, or whose limit is too large.
// Control: a new shape with no fault.
// Cause: a standby runs only Keeper::check_at_start (crates/sharedview/src/shapes/keeper.rs), which looks for typos. The whole
// check, on which Keeper::health now depends, runs after the takeover.
import { OTHER, TASKS, broken, health, postgres, serving, shapeOf, started, until, verdict } from './support.mjs';
const server = postgres();

// Returns whether either process serves at the end.
async function replace(name, shape) {
  await server.database(name, TASKS);
  const old = await started(serving(`${name}_old`, server.url(name), OTHER));
  const next = serving(`${name}_next`, server.url(name), OTHER + shape, { data: old.data });
  const isReady = await until(async () => (await health(next)).status === 202, 8000);
  if (isReady) await old.kill('SIGTERM');
  const left = isReady ? next : old,
    serves = await left.healthy(10000);
  console.log(
    `${name}: the new process is ${isReady ? '' : 'not '}ready, and then the health is ${(await health(left)).text}`,
  );
  for (const node of [old, next]) await node.kill();
  return serves;
}
const GOOD = shapeOf('owner = $1');
if (!(await replace('control', GOOD))) broken('the control does not serve');
const faults = {
  missing_table: GOOD.replace('"tasks"', '"notes"'),
  large_limit: `${GOOD}order_by = "id"\nlimit = 2000\n`,
};
const down = [];
for (const [name, shape] of Object.entries(faults)) if (!(await replace(name, shape))) down.push(name);
verdict(down.length && `the new process answered 202, and then never became healthy: ${down.join(', ')}`);
