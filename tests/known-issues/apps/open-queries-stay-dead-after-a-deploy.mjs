// A deploy in the documented order, the migration first and then the new file of shapes, ends the queries of every open app
// for good. Their rows go, and they keep a 400 about the server's own SQL long after the shape works again.
//
// Promise: docs/permissions.md says "migrate first", and that after SIGHUP "the clients of changed shapes refetch".
// docs/client.md: queries keep their results "through broken connections, lost nodes, migrations and reloads", and "after a
// migration ... a query may have to refetch". docs/postgres.md allows the 400 while the column is missing, and so does this script.
// Trigger: a column that a named shape uses is renamed, and the file that has the new name is applied two seconds later.
// Control: the same deploy, with a migration that the former file survives. A query that is opened afterwards also works.
// Cause: a named shape whose own SQL cannot be planned is answered with 400, as if the client had written that SQL.
// `#takeRefusal` in the client's src/core.ts takes a 400 as final, and nothing tells it that the shapes have changed.
import { sleep, until } from '../lib.mjs';
import { broken, token, verdict } from '../common.mjs';
import { SHAPES, tracker } from './support.mjs';
const { db, connect, deploy } = await tracker(`INSERT INTO issues (id, org_id, title) VALUES (1, 1, 'one')`);
const open = () => connect(() => token('ada', 3600, { org_id: 1 })).query('issues');

async function release(migration, column) {
  const issues = open();
  await issues.ready;
  await db.query(migration);
  await sleep(2000);
  deploy(SHAPES.replaceAll('user_id', column));
  await sleep(3000);
  if (!(await until(() => open().ready.then(() => true), 10000, 500))) broken('the new shapes did not come into force');
  await db.query(`UPDATE issues SET title = '${column}'`);
  return (
    !(await until(() => issues.rows[0]?.title === column, 65000)) &&
    `65 s after the deploy the query is "${issues.status}" with ${issues.rows.length} rows: ${issues.error?.message}`
  );
}
const control = await release('ALTER TABLE members ADD account text; UPDATE members SET account = user_id', 'account');
if (control) broken(`the control failed: ${control}`);
verdict(await release('ALTER TABLE members RENAME account TO account_id', 'account_id'));
