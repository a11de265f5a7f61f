// Our client, under Node, never loads a table of 250 columns with names of ordinary length. The query stays "loading" and is retried for
// ever, and `ready` neither resolves nor rejects, so a server that renders the page hangs.
//
// Promise: the client runs in "Node 20 or later" (docs/client.md), and only a table of 1,600 columns is refused (docs/postgres.md).
// Control: a table of 100 such columns.
// Cause: the engine sends the whole schema in the header `electric-schema`, and Node's `fetch` refuses over 16 KiB of headers. The client
//   takes that for a passing failure.
import { application, broken, shape, token, until, verdict } from './support.mjs';
const table = (
  name,
  count,
) => `CREATE TABLE ${name} (id int PRIMARY KEY, owner text, ${Array.from({ length: count - 2 }, (_, n) => `customer_billing_field_${n}__c varchar(255)`)});
  INSERT INTO ${name} (id, owner) SELECT n, 'ann' FROM generate_series(1, 100) n;`;
const { connect } = await application(
  table('narrow', 100) + table('wide', 250),
  shape('narrow', 'owner = $1') + shape('wide', 'owner = $1'),
);
const open = async (name) => {
  const query = connect(token('ann')).query(name);
  await until(() => query.status !== 'loading', 20000);
  return query;
};
if ((await open('narrow')).rows.length !== 100) broken('the control did not load');
const wide = await open('wide');
verdict(wide.status === 'loading' && `after 20 s the query is still loading: ${wide.error?.message}`);
