// One user's row gives every other user a 400 for the named shape `email = $1`, if `email` is a citext and that row has a capital
// letter such as the Georgian U+1C90. The others may not even see that row. Live clients go on, but nobody can load the shape.
//
// Promises: citext can be compared for equality (docs/queries.md). No one user can take the service from others (SECURITY.md).
// Postgres answers this query, and a plain `=` has no guard that the author of the shape could have added.
// Trigger: a UTF-8 database, the usual unique index on the citext column, and one such address. Control: an address with `É`.
// Cause: `equal_as_text` (crates/query/src/bind/by_text.rs) rewrites `=` as `lower(email) = …`, and citext's own index is no key for
// that, so every user's filter is tested on every row. `Casing::lower` (crates/model/src/value/text.rs) fails on a recent letter, although
// no lower case of it could equal the constant, as `Casing::is_settled` already knows where there is an index on the expression.
import WebSocket from 'ws';
import { Postgres, env, until } from '../lib.mjs';
import { Guarded, broken, token, verdict } from '../common.mjs';
const { createClient } = await import(`${env.SHAREDVIEW_CLIENT}/dist/index.js`);

const postgres = new Postgres();
await (await postgres.connect()).query(`CREATE DATABASE app TEMPLATE template0 LOCALE 'C.utf8'`);
const db = await postgres.connect('app');
await db.query(`CREATE EXTENSION citext; CREATE TABLE users (id serial PRIMARY KEY, email citext NOT NULL UNIQUE, visits int NOT NULL DEFAULT 0);
  INSERT INTO users (email) SELECT 'User' || n || '@example.com' FROM generate_series(1, 1000) n; ANALYZE`);
const node = await new Guarded(
  'node',
  postgres.url('app'),
  '[shapes.me]\ntable = "users"\nwhere = "email = $1"\nparams = [{ claim = "email" }]\n',
).ready();
const me = (user) =>
  createClient({ url: node.url, token: token(user, 3600, { email: `user${user}@example.com` }), WebSocket }).query(
    'me',
  );

const live = me(1);
await live.ready;
async function signUp(address, newcomer) {
  await db.query('INSERT INTO users (email) VALUES ($1)', [address]);
  const visits = Number(
      await db.one(`UPDATE users SET visits = visits + 1 WHERE email = 'user1@example.com' RETURNING visits`),
    ),
    fresh = me(newcomer);
  await until(() => (live.rows[0]?.visits === visits || live.status === 'error') && fresh.status !== 'loading', 20000);
  return [
    live.rows[0]?.visits !== visits && `a live user's query is now "${live.status}", with ${live.rows.length} rows`,
    fresh.rows.length !== 1 && `another user gets ${fresh.error?.message}`,
  ].filter(Boolean);
}

const control = await signUp('\u00c9@example.com', 2);
if (control.length) broken(`the control failed: ${control}`);
verdict(await signUp('\u1c90@example.com', 3));
