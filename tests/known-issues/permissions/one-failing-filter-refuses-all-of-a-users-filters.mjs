// If a client's filter fails on one of its own rows, all of that user's new filtered queries get a 429 for a minute, on any
// shape, although Postgres has read two rows for them.
// Promise: D25, "A row that makes a filter fail ends only that shape, with a 400"; D80, a 429 comes beyond 64 MiB read a minute.
// Trigger: a filter such as `done / total > 0` meets a zero, on a shape whose rows the client's own key may find (here by
// `require` alone; `lookup_columns` and a `request` key are read under the same meter).
// Control: another user makes the same requests, with a filter that does not fail.
// Cause: Meter::run (crates/http/src/access/quota.rs) charges every Refusal::Invalid two whole budgets, which is meant for
// a read that was too large. begin_metered_read then refuses even the queries that would be charged nothing.
import { Guarded, Postgres, bearer, broken, until, verdict } from './support.mjs';
const postgres = new Postgres();
await postgres.database(
  'app',
  `CREATE TABLE projects (id int PRIMARY KEY, team int, done int, total int); CREATE INDEX ON projects (team); INSERT INTO projects VALUES (1, 1, 4, 4), (2, 1, 0, 0);
  CREATE TABLE tasks (id int PRIMARY KEY, owner text, status text); CREATE INDEX ON tasks (owner)`,
);
const node = await new Guarded(
  'engine',
  postgres.url('app'),
  `[shapes.projects]\ntable = "projects"\nrequire = { role = "staff" }
[shapes.tasks]\ntable = "tasks"\nwhere = "owner = $1"\nparams = [{ claim = "sub" }]\n`,
).ready();
async function run(sub, filter) {
  const ask = (shape, where) =>
    until(async () => {
      const { status } = await node.get(`/v1/shapes/${shape}`, {
        bearer: bearer({ sub, role: 'staff' }),
        offset: '-1',
        where,
      });
      return status !== 503 && status;
    }, 20000);
  const first = await ask('projects', `team = 1 AND ${filter}`),
    began = Date.now();
  let refusals = 0;
  await until(async () => (await ask('tasks', `status = 'open'`)) === 200 || !++refusals, 70000, 1000);
  return { first, refusals, seconds: Math.round((Date.now() - began) / 1000) };
}
const control = await run('bob', 'done * total > 0');
if (control.first !== 200 || control.refusals) broken(`the control was refused: ${JSON.stringify(control)}`);
const { first, refusals, seconds } = await run('ann', 'done / total > 0');
if (first !== 400) broken(`the failing filter got a ${first}`);
verdict(refusals && `after one 400, the user's query on another shape was refused for ${seconds} s`);
