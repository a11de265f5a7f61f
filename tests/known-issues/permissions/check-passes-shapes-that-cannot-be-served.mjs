// `shapes check` says "can be served" of shapes that no client can get: one whose `request` value has the name of a
// parameter of the protocol, such as `handle` or `table`, and one whose name needs escaping in a URL, such as `tasks:mine`.
// Promise: P84, "shapes check fails if a shape could not be served".
// Trigger: those names. Control: the same shape under plain names passes, and is served.
// Cause: NamedShape::check (crates/http/src/access/named.rs) does not compare `request` names with those that
// Parameters::parse reads. Gate::authorize (access/gate.rs) looks the path up without decoding it, and our client encodes it.
import WebSocket from 'ws';
import { Guarded, Postgres, bearer, broken, command, env, file, until, verdict } from './support.mjs';
const { createClient } = await import(`${env.SHAREDVIEW_CLIENT}/dist/index.js`);
const postgres = new Postgres();
await postgres.database(
  'app',
  `CREATE TABLE tasks (id int PRIMARY KEY, owner text, tag text); CREATE INDEX ON tasks (owner); INSERT INTO tasks VALUES (1, 'ann', 'x'), (2, 'ann', 'y')`,
);
const text = ([name, request]) =>
  `[shapes."${name}"]\ntable = "tasks"\nwhere = "owner = $1 AND tag = $2"\nparams = [{ claim = "sub" }, { request = "${request}" }]\n`;
const control = ['plain', 'tag'],
  all = [
    control,
    ['by_handle', 'handle'],
    ['by_table', 'table'],
    ['by_limit', 'limit'],
    ['tasks:mine', 'tag'],
    ['tâches', 'tag'],
  ];
const passed = all.filter(
  (it) => command('shapes', 'check', file('one.toml', text(it)), '--database-url', postgres.url('app')).status === 0,
);
if (passed[0] !== control) broken('the control does not pass the check');
const node = await new Guarded('engine', postgres.url('app'), passed.map(text).join('')).ready(),
  problems = [];
for (const [name, request] of passed) {
  const client = createClient({ url: node.url, token: bearer({ sub: 'ann' }), WebSocket });
  let failure;
  try {
    const query = client.query(name, { params: { [request]: 'x' } });
    await until(() => query.status !== 'loading', 15000);
    if (query.rows.length !== 1) failure = query.error?.status ?? query.status;
  } catch (e) {
    failure = `"${e.message}"`;
  }
  await client.close();
  if (failure && name === 'plain') broken(`the control gets ${failure}`);
  problems.push(failure && `${name} passes, and gets ${failure}`);
}
verdict(problems);
