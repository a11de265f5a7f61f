// While a table is locked, as by VACUUM FULL or a migration, no other shape of the file can be tightened. The loose shape is served
// meanwhile, and the health check has no warning. A node that is restarted with the tighter file serves nothing at all.
// Promise: D49, only the clients that need it wait for a locked table; P82, a node warns while its file is not in force; N37.
// Trigger: an unchanged shape names the locked table, which has an index on an expression, and no client has asked for that shape yet.
// Control: the locked table is one that the file does not name.
// Cause: Keeper::check_changes (crates/sharedview/src/shapes/keeper.rs) checks every shape, and only then drops the findings about
// unchanged ones. `apply` retries the lock timeout for ever, and `take_changes` writes the warnings only when `apply` has returned.
import {
  LOOSE,
  TASKS,
  TIGHT,
  broken,
  given,
  gives,
  health,
  postgres,
  reload,
  serving,
  started,
  until,
  verdict,
} from './support.mjs';
const AUDIT = '[shapes.audit]\ntable = "audit"\nwhere = "owner = $1"\nparams = [{ claim = "sub" }]\n';
const server = postgres();

async function tighten(locked) {
  const db = await server.database(
    locked,
    `${TASKS}; CREATE TABLE audit (id int PRIMARY KEY, owner text);
    CREATE INDEX ON audit (lower(owner)); CREATE TABLE other (LIKE audit INCLUDING ALL)`,
  );
  const node = await started(serving(locked, server.url(locked), LOOSE + AUDIT));
  await gives(node, '[1,2]');
  await db.query(`BEGIN; LOCK ${locked}`);
  reload(node, TIGHT + AUDIT);
  const isTight = await until(async () => (await given(node)) !== '[1,2]', 10000),
    { text } = await health(node);
  console.log(`with ${locked} locked, ann is given ${await given(node)}, and the node says ${text}`);
  await db.query('COMMIT');
  await gives(node, '[1]');
  await node.kill();
  return [
    !isTight && '10 s after the signal, ann is still given [1,2]',
    !isTight && !text.includes('not in force') && 'the node gives no warning',
  ];
}
if ((await tighten('other'))[0]) broken('the control was not tightened');
verdict(await tighten('audit'));
