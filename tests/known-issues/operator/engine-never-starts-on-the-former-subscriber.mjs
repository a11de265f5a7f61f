// A database is moved to a new server by logical replication, as for a major upgrade. The engine then never starts there, with
// "operator does not exist: oid = text", while `doctor` says "This database is ready" and prints no SQL.
//
// docs/postgres.md#publications-for-all-tables has the operator make the engine's tables on the subscriber, with text columns.
// The engine takes those for its own unfinished installation, and runs its scripts over them for ever.
//
// Promise: docs/guarantees.md, "The SQL that `doctor` prints is enough"; docs/postgres.md, the doctor "fails until the engine could start".
// Trigger: a publication FOR ALL TABLES, with the documented tables on the subscriber. Control: one FOR TABLES IN SCHEMA public.
// Cause: crates/postgres/sql/contents.sql knows our tables by the names of their columns, and `Condition::inspect`
//   (crates/postgres/src/installation.rs) calls the schema `Missing` and not `Broken`, so CREATE TABLE IF NOT EXISTS keeps them.
import fs from 'node:fs';
import { BIN, env, until } from '../lib.mjs';
import { OLD_PG, agrees, broken, doctor, follow, nodeOf, postgres, prepare, started, verdict } from './support.mjs';

const SCHEMA = 'CREATE TABLE tasks (id int PRIMARY KEY, n int)',
  old = postgres({}, null, OLD_PG),
  fresh = postgres();
const documented =
  fs.readFileSync(`${env.PROJECT}/docs/postgres.md`, 'utf8').match(/-- On the publisher:\n([^`]+)```/)?.[1] ??
  broken('the manual has no such query');
async function move(name, tables) {
  const from = await old.database(name, `${SCHEMA}; INSERT INTO tasks VALUES (1, 0)`),
    to = await fresh.database(name, SCHEMA);
  let node = await started(nodeOf(BIN, name, old.url(name)));
  const client = await follow(node, { table: 'tasks' });
  if (tables === 'ALL TABLES') await to.query(await from.one(documented));
  await from.query(`CREATE PUBLICATION move FOR ${tables}`);
  await to.query(`CREATE SUBSCRIPTION move CONNECTION '${old.url(name)}' PUBLICATION move`);
  await from.query('UPDATE tasks SET n = 1');
  if (!(await until(async () => (await to.one('SELECT n FROM tasks')) === '1', 30000)))
    broken('the subscription did not catch up');
  await node.kill('SIGTERM');
  await to.query('DROP SUBSCRIPTION move');

  await prepare(fresh, name, 'admin');
  const said = await doctor(fresh.url(name));
  if (said.code && /-- Error: .*sharedview/.test(said.out)) return false; // A refusal that names the schema is right too.
  node = nodeOf(BIN, name, fresh.url(name), [], node.place);
  await to.query('UPDATE tasks SET n = 2');
  const works = await agrees(to, client, 30000),
    health = await node.get('/v1/health');
  client.stop();
  await node.kill();
  return (
    !works &&
    `the doctor exits with ${said.code} and says "${said.out.trim().split('\n').at(-1)}", but after 30 s the engine has not started: ${health.text.slice(0, 120)}`
  );
}
const control = await move('control', 'TABLES IN SCHEMA public');
if (control) broken(`the control failed: ${control}`);
verdict(await move('app', 'ALL TABLES'));
