// After REINDEX INDEX CONCURRENTLY, a named shape of a table is refused for good, though the schema is just as it was.
//
// The table has no primary key, and two unique indexes: on `id`, and on a token that clients must not see. The engine takes the
// index with the lowest oid for the oldest. But REINDEX CONCURRENTLY gives an index a new oid, so the key becomes the token.
// Each shape that lists its columns is then refused until it returns the token, and the error's advice is to add it.
// A dump's restore does the same, since it makes indexes in the order of their names.
//
// Promise: docs/postgres.md, "a plain unique index on NOT NULL columns will do, and any change to that index then causes a
//   refetch", and docs/guarantees.md, "A harmless migration causes no refetch".
// Trigger: REINDEX INDEX CONCURRENTLY of the index on `id`. Control: the same on a table whose token has no unique index.
// Cause: `key_index` in crates/postgres/sql/schema.sql chooses anew each time, by `ORDER BY indexrelid`.
import { Postgres, sleep, until } from '../lib.mjs';
import { Guarded, broken, token, verdict } from '../common.mjs';

const pg = new Postgres(),
  tables = ['control', 'devices'];
const db = await pg.database(
  'app',
  tables
    .map(
      (t) => `CREATE TABLE ${t} (id int NOT NULL, owner int NOT NULL, name text, push_token text NOT NULL);
  CREATE UNIQUE INDEX ${t}_id ON ${t} (id); CREATE ${t === 'control' ? '' : 'UNIQUE'} INDEX ${t}_token ON ${t} (push_token);
  CREATE INDEX ON ${t} (owner); INSERT INTO ${t} VALUES (1, 7, 'phone', 'hidden');`,
    )
    .join(''),
);
const node = await new Guarded(
  'engine',
  pg.url('app'),
  tables
    .map(
      (t) => `[shapes.${t}]\ntable = "${t}"\nwhere = "owner = $1"\ncolumns = "id,name"\nparams = [{ claim = "sub" }]\n`,
    )
    .join(''),
).ready();
const sync = (t) => node.get(`/v1/shapes/${t}`, { bearer: token(7), offset: '-1' });
for (const t of tables) {
  if (!(await until(async () => (await sync(t)).text.includes('phone'), 20000))) broken(`no first sync of ${t}`);
  await db.query(`REINDEX INDEX CONCURRENTLY ${t}_id`);
  await db.query(`UPDATE ${t} SET name = 'tablet'`);
  await sleep(3000);
  let last;
  const isServed = await until(async () => (last = await sync(t)).text.includes('tablet'), 20000, 500);
  if (!isServed && t === 'control') broken(`the control got ${last.status} ${last.text}`);
  if (!isServed)
    verdict(
      `20 s after the reindex the shape still gets ${last.status} ${last.text.slice(0, 200)}; the log says ${node.tail(1).slice(-220)}`,
    );
  if (last.text.includes('hidden')) verdict('the shape now returns the token');
}
verdict([]);
