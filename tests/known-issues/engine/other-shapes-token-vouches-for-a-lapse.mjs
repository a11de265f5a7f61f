// A user who loses a role that one shape requires, and regains it, can read all that came and went in that shape meanwhile.
// While they are out they send its handle to another shape with the same `where`, which they may still have. That gets a 409,
// but the node has noted the token for the handle's stream, and later finds no gap in it.
//
// Promise: docs/permissions.md, "Regaining access does not reveal the meantime". D76, handles grant nothing. N7.
// Trigger: two shapes of different tables with the same filter, of which one has a `require`. No fault, default flags.
// Control: a user who does not send the handle meanwhile.
// Cause: `Holder::recalling` in crates/http/src/access/holder.rs runs before the handle is compared with the request's query, and
// checks only its signature. The key for that depends on the filter and its values, but not on the table or the shape's name.
import { sleep } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { start } from '../clock/support.mjs';
import { issue } from './support.mjs';

const LIFETIME = 3;
const NOTE = 'written and deleted while the user was no admin';
const { db, node } = await start(
  `CREATE TABLE task (id int PRIMARY KEY, org int); CREATE INDEX ON task (org);
  CREATE TABLE salary (id int PRIMARY KEY, org int, note text); CREATE INDEX ON salary (org)`,
  `[shapes.tasks]\ntable = "task"\nwhere = "org = $1"\nparams = [{ claim = "org" }]
[shapes.salaries]\ntable = "salary"\nwhere = "org = $1"\nparams = [{ claim = "org" }]\nrequire = { role = "admin" }\n`,
);
async function ask(shape, user, role, { handle, offset }) {
  const bearer = issue(user, LIFETIME, { role });
  const answer = await node.get(`/v1/shapes/${shape}`, { bearer, offset, ...(handle && { handle }) });
  return { ...answer, outcome: `${answer.status} ${answer.headers.get('sharedview-refetch-reason') ?? ''}`.trim() };
}
const control = await ask('salaries', 'control', 'admin', { offset: '-1' });
const kept = await ask('salaries', 'ann', 'admin', { offset: '-1' });
if (kept.status !== 200) broken(`the first sync got ${kept.status} ${kept.text}`);
if ((await ask('salaries', 'ann', 'member', kept)).status !== 403) broken('a member may have the salaries');

for (let second = 0; second < 18; second++) {
  if ((await ask('tasks', 'ann', 'member', kept)).status !== 409) broken('another shape took the handle');
  if (second === 11) await db.query(`INSERT INTO salary VALUES (1, 1, '${NOTE}')`);
  if (second === 12) await db.query('DELETE FROM salary');
  await sleep(1000);
}
const usual = await ask('salaries', 'control', 'admin', control);
if (usual.outcome !== '409 access_lapsed') broken(`the control got ${usual.outcome}`);
const { text } = await ask('salaries', 'ann', 'admin', kept);
verdict(text.includes(NOTE) && 'the user was sent a row that existed only while they lacked the role');
