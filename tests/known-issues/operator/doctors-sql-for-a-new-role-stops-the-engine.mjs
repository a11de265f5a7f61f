// Preparing a second database role, in order to rotate the engine's credentials, takes the running engine down until it is
// redeployed, and then makes every client refetch.
//
// The operator creates the role and follows docs/postgres.md: `sharedview doctor > fixes.sql`, run by an administrator. The new role
// only lacks grants. But the doctor takes a schema that the role cannot use for a missing one, and prints the script that DROPS the
// working schema and installs another. No finding says so. The first role loses its grants, and the new schema is another history.
//
// Promise: docs/guarantees.md, "Dumps, restores, role settings and new credentials cause no wrong answer, needless refetch or lasting stall."
// Trigger: the doctor's SQL for a second role. Control: the same steps, and the same restart, with the first role.
// Cause: `Condition::inspect` (crates/postgres/src/installation.rs) gives `Missing` unless the schema `is_usable`, and
//   `examine_installation` (doctor.rs) then prints `administrator_script`, which begins with DROP_SCHEMA.
import { BIN, sleep } from '../lib.mjs';
import { agrees, broken, follow, nodeOf, postgres, prepare, refetches, started, verdict } from './support.mjs';

const pg = postgres();
const db = await pg.database(
  'app',
  `CREATE TABLE tasks (id int PRIMARY KEY, n int); INSERT INTO tasks VALUES (1, 0); CREATE ROLE sync LOGIN; CREATE ROLE sync2 LOGIN`,
);
await prepare(pg, 'app', 'sync');
let node = await started(nodeOf(BIN, 'engine', pg.url('app', 'sync')));
const client = await follow(node, { table: 'tasks' });
const delivers = async () => {
  await db.query('UPDATE tasks SET n = n + 1');
  return agrees(db, client, 20000);
};

async function changeTo(role) {
  await prepare(pg, 'app', role);
  await sleep(3000);
  const wentOn = await delivers(),
    health = await node.get('/v1/health');
  await node.kill('SIGTERM');
  node = await started(nodeOf(BIN, 'engine', pg.url('app', role), [], node.place));
  const resumed = await delivers();
  return [
    !wentOn &&
      `after the doctor's SQL for ${role}, the running engine delivered nothing for 20 s (${health.status} ${JSON.parse(health.text).reason?.split(';')[0]})`,
    !resumed && `nothing arrives under ${role}`,
    refetches(client).length > 0 && `the client had to refetch (${refetches(client)})`,
  ].filter(Boolean);
}
const control = await changeTo('sync');
if (control.length) broken(`the control failed: ${control}`);
verdict(await changeTo('sync2'));
