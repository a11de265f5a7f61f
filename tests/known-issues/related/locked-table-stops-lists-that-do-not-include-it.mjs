// A lock on one related table stops live queries that do not read that table at all, and with them every other query of their
// clients. It is enough that somebody else's list includes both the locked table and a related row that they need too.
// Promise: "Only the clients that need them wait for a move, a locked table or a first sync", and changes arrive within 2 s
//   during a migration (docs/guarantees.md).
// Trigger: a migration holds an exclusive lock on `comments`. Ada lists issues with their comments and assignees, and Ben, in
//   another team, with their assignees only. Ada's team gets an issue for person 500, and then Ben's does.
// Control: under the same lock, Ben's team gets an issue for person 600, whom Ada's list does not need.
// Cause: `Loads::start` in crates/engine/src/loads.rs puts all the groups that one step lacks into one load, whatever their
//   tables, and later askers wait for that load. `Loads::divide` splits a load that has met a lock only if `Job::Locate` or
//   `Job::CatchUp` waits for it, and never for `Job::Related`.
import { sleep, until } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { start } from './support.mjs';

const LOCK_SECONDS = 45;
const { postgres, db, connect } = await start(
  `
  CREATE TABLE people (id int PRIMARY KEY);
  CREATE TABLE issues (id serial PRIMARY KEY, owner text, assignee_id int); CREATE INDEX ON issues (owner);
  CREATE TABLE comments (id int PRIMARY KEY, issue_id int); CREATE INDEX ON comments (issue_id);
  INSERT INTO people SELECT generate_series(1, 1000);
  INSERT INTO issues (owner, assignee_id) VALUES ('ada', 1), ('ben', 1), ('cy', 1)`,
  `
[shapes.issues]
table = "issues"
where = "owner = $1"
params = [{ claim = "sub" }]
[shapes.issues.relations]
assignee = { shape = "people", on = { assignee_id = "id" }, one = true }
comments = { shape = "comments", on = { id = "issue_id" } }
[shapes.people]
table = "people"
[shapes.comments]
table = "comments"`,
);

const ada = connect('ada').query('issues', { include: { assignee: true, comments: true } });
const ben = connect('ben').query('issues', { include: { assignee: true } });
await Promise.all([ada.ready, ben.ready]);
await sleep(1000);
const assign = (owner, person) => db.query('INSERT INTO issues (owner, assignee_id) VALUES ($1, $2)', [owner, person]);
async function secondsUntilShown(list, person, most) {
  const began = Date.now();
  const isShown = await until(() => list.rows.some((issue) => issue.assignee?.id === person), most * 1000, 10);
  return isShown ? (Date.now() - began) / 1000 : Infinity;
}

const migration = await postgres.connect('app');
await migration.query('BEGIN; LOCK comments');
await assign('ada', 500);
await sleep(500);
await assign('ben', 600);
const control = await secondsUntilShown(ben, 600, 2);
if (control > 2) broken('an assignee that nobody else needs was late too');

await assign('ben', 500);
await assign('cy', 500);
const cy = connect('cy').query('issues', { include: { assignee: true } });
const [change, firstSync] = await Promise.all([ben, cy].map((list) => secondsUntilShown(list, 500, LOCK_SECONDS)));
await migration.query('COMMIT');
for (const list of [ada, ben, cy])
  if ((await secondsUntilShown(list, 500, 30)) > 30) broken('a list did not recover after the lock');
const took = (seconds) =>
  seconds === Infinity ? `waited for all ${LOCK_SECONDS} s of the lock` : `took ${seconds.toFixed(1)} s`;
verdict([
  change > 2 && `a change to a list without comments ${took(change)} (control: ${control.toFixed(2)} s)`,
  firstSync > 10 && `the first sync of another ${took(firstSync)}`,
]);
