// After a restore with --no-privileges, the engine revokes its own rights and never starts. `doctor` first says that the database
// can be used, and from then on only fails with "permission denied for function event_trigger_versions", and prints no SQL.
//
// The engine's role owns nothing, and reads through pg_read_all_data, which also lets it use the restored schema. It can call the
// functions there only because the restore has left them to PUBLIC. `repair` revokes that, and grants nothing in its place.
//
// Promise: docs/postgres.md#dumps-and-restores recommends --no-privileges, and says that "the engine repairs itself".
//   docs/guarantees.md: restores cause no lasting stall, and "The SQL that `doctor` prints is enough."
// Trigger: pg_dump --no-privileges, and a role with pg_read_all_data. Control: the same dump with its privileges.
// Cause: crates/postgres/sql/damage.sql revokes from PUBLIC, and has no row for an engine's role that lacks its grants.
//   `is_usable` (server.sql) tests only USAGE, so `Condition::inspect` (installation.rs) goes on to call a function that it may not.
import { BIN, Client, rng } from '../lib.mjs';
import { FULL_PG, agrees, broken, follow, nodeOf, postgres, prepare, psql, run, started, verdict } from './support.mjs';

const pg = postgres();
await pg.database(
  'app',
  'CREATE TABLE tasks (id int PRIMARY KEY, n int); INSERT INTO tasks VALUES (1, 0); CREATE ROLE sync LOGIN IN ROLE pg_read_all_data',
);
await prepare(pg, 'app', 'sync');
const first = await started(nodeOf(BIN, 'first', pg.url('app', 'sync')));
(await follow(first, { table: 'tasks' })).stop();
await first.kill('SIGTERM');

async function restore(name, flags) {
  const db = await pg.database(name),
    restored = await psql(
      pg.url(name),
      (await run(`${FULL_PG}/pg_dump`, [...flags, pg.url('app')])).out,
      '-v',
      'ON_ERROR_STOP=1',
    );
  if (restored.code) broken(`the restore failed: ${restored.err}`);
  const before = await prepare(pg, name, 'sync'),
    node = nodeOf(BIN, name, pg.url(name, 'sync')),
    client = new Client({ table: 'tasks' }, [node], { random: rng(1) });
  await agrees(db, client, 10000);
  const again = await prepare(pg, name, 'sync');
  await db.query('UPDATE tasks SET n = 1');
  const works = await agrees(db, client, 20000),
    health = await node.get('/v1/health');
  client.stop();
  await node.kill();
  return (
    !works &&
    `the doctor exited with ${before.code}, but the engine does not start (${JSON.parse(health.text).reason?.split(';')[0]}), ` +
      `and the doctor now prints ${again.out.length} bytes of SQL and "${again.err.trim()}"`
  );
}
const control = await restore('control', []);
if (control) broken(`the control failed: ${control}`);
verdict(await restore('restored', ['--no-privileges']));
