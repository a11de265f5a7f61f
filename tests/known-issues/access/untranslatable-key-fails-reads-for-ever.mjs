// In a LATIN1 database, a key with a character that LATIN1 lacks fails the read of its whole batch, unless the key is a
// plain column's. A user who searches `lower(email) = $1` for an emoji gets a 503 for ever, health says that the table
// cannot be read, and other users whose keys share the batch can get the 503 too. That breaks "a filter either gives
// the answer that Postgres would give, or is refused with a 400" (docs/queries.md).
import { Node, Postgres, until } from '../lib.mjs';
import { setUpFailed, verdict } from './support.mjs';

const pg = new Postgres();
await (await pg.connect()).query(`CREATE DATABASE app ENCODING 'LATIN1' TEMPLATE template0`);
await (
  await pg.connect('app')
)
  .query(`CREATE TABLE users (id int PRIMARY KEY, email text); CREATE INDEX ON users (email); CREATE INDEX ON users (lower(email));
  INSERT INTO users SELECT g, 'u' || g FROM generate_series(1, 20000) g; ANALYZE`);
const node = new Node('node', pg.url('app'));
if (!(await node.healthy())) setUpFailed('the node is not healthy');
const ask = (where, value) => node.shape({ table: 'users', where, 'params[1]': value });
if ((await ask('lower(email) = $1', 'u5')).status !== 200 || (await ask('email = $1', '😀')).status >= 500)
  setUpFailed('the controls are not answered');

let last;
const isAnswered = await until(async () => (last = await ask('lower(email) = $1', '😀')).status < 500, 40000, 1000);
verdict(
  !isAnswered &&
    `for 40 s the shape got only ${last?.status} ${last?.text}, and health says ${(await node.get('/v1/health')).text.slice(0, 130)}. It must get no rows, or a 400`,
);
