// A proxy that writes `filter=` for `where=` is sent every user's rows, and one that writes `fields=` for `columns=` every column.
// An operator who sets SHAREDVIEW_TABLES for SHAREDVIEW_ALLOW_TABLE leaves every table open, with one line in the log.
//
// Promise: the engine refuses mistakes that "would reveal more than you meant" (docs/permissions.md), "since ignoring `wher=` would send
//   the whole table" (docs/protocol.md).
// Control: the right names restrict.
// Cause: `Parameters::check_spelling` in crates/http/src/access/parameters.rs, and the check of variables, know misspellings but no synonyms.
import { Guarded, Postgres, SECRET, broken, env, need, sync, verdict } from './support.mjs';
const postgres = new Postgres({ shared_buffers: '32MB' });
await postgres.database(
  'app',
  `CREATE TABLE notes (id int PRIMARY KEY, owner text, password text); INSERT INTO notes VALUES (1, 'ann', 'a'), (2, 'bob', 'b'); CREATE TABLE salaries (id int PRIMARY KEY)`,
);
async function leaks(variable, where, columns) {
  env[variable] = 'notes';
  const node = new Guarded('engine', postgres.url('app'));
  delete env[variable];
  const started = () =>
      need(
        'the node neither serves nor exits',
        async () => !node.child || (await node.get('/v1/health')).status === 200,
      ),
    ask = (query) => sync(node, '/v1/shape', { secret: SECRET, table: 'notes', ...query });
  await started();
  const found = [
    node.child && (await ask({ table: 'salaries' })).status === 200 && `${variable}=notes leaves salaries open`,
  ];
  if (!node.child) {
    node.start();
    await node.ready();
  }
  found.push(
    (await ask({ [where]: "owner = 'ann'" })).shown === '[1,2]' && `${where}=owner='ann' gives bob's row`,
    (await ask({ [columns]: 'id,owner' })).rows?.[0].password && `${columns}=id,owner gives the column password`,
  );
  await node.kill('SIGTERM');
  return found.filter(Boolean);
}
const control = await leaks('SHAREDVIEW_ALLOW_TABLE', 'where', 'columns');
if (control.length) broken(`the control failed: ${control}`);
verdict(await leaks('SHAREDVIEW_TABLES', 'filter', 'fields'));
