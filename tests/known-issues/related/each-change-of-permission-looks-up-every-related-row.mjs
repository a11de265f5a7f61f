// If a related shape's filter has a subquery of its own, each transaction that changes one of that subquery's rows makes the engine
// look up all of the query's related rows twice. A hundred such commits a second put one client with a large list far behind.
// Promise: changes arrive within 2 s (docs/guarantees.md, promise 4), for queries of up to 100,000 rows (docs/queries.md).
// Trigger: a list has 20,000 issues with a comment each, and the comments of a locked issue are hidden. For 10 s, 100 issues a
//   second are locked, one in each transaction.
// Control: the same two shapes as two queries, under the same writes.
// Cause: `Followers::follow` in crates/engine/src/related/mod.rs notes only that a transaction `has_flips`, and not which value
//   flipped. `look_up` in references.rs then takes every referenced group to have changed.
import { sleep, until } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { start } from './support.mjs';

const ISSUES = 20000,
  PER_SECOND = 100,
  SECONDS = 10,
  PATIENCE = 60;
const { db, connect } = await start(
  `
  CREATE TABLE issues (id int PRIMARY KEY, owner text, is_locked bool); CREATE INDEX ON issues (owner);
  CREATE TABLE comments (id int PRIMARY KEY, issue_id int); CREATE INDEX ON comments (issue_id);
  INSERT INTO issues SELECT i, CASE WHEN i < ${ISSUES} THEN 'ada' ELSE 'ben' END, false FROM generate_series(0, ${2 * ISSUES - 1}) i;
  INSERT INTO comments SELECT id, id FROM issues`,
  `
[shapes.issues]
table = "issues"
where = "owner = $1"
params = [{ claim = "sub" }]
relations = { comments = { shape = "comments", on = { id = "issue_id" } } }
[shapes.comments]
table = "comments"
where = "issue_id IN (SELECT id FROM issues WHERE owner = $1 AND NOT is_locked)"
params = [{ claim = "sub" }]`,
);

async function secondsLate(user, firstIssue, open) {
  const client = connect(user),
    last = firstIssue + PER_SECOND * SECONDS - 1,
    hasComment = () => client.get(`"public"."comments"/"${last}"`) !== undefined;
  const queries = open(client);
  await Promise.all(queries.map((query) => query.ready));
  await sleep(3000);
  if (!hasComment()) broken('the comments were not sent');
  for (let id = firstIssue, began = Date.now(); id <= last; id++) {
    await sleep(began + ((id - firstIssue) * 1000) / PER_SECOND - Date.now());
    await db.query(`UPDATE issues SET is_locked = true WHERE id = ${id}`);
  }
  const committed = Date.now(),
    isGone = await until(() => !hasComment() && queries.every((query) => query.status === 'live'), PATIENCE * 1000, 10);
  await client.close();
  return isGone ? (Date.now() - committed) / 1000 : Infinity;
}
const control = await secondsLate('ada', 0, (client) => [client.query('issues'), client.query('comments')]);
if (control > 2) broken(`the two queries were ${control} s late`);
const late = await secondsLate('ben', ISSUES, (client) => [client.query('issues', { include: { comments: true } })]);
verdict(
  late > 2 &&
    `the last hidden comment ${late === Infinity ? `was still shown after ${PATIENCE}` : `left after ${late.toFixed(1)}`} s (control: ${control.toFixed(2)} s)`,
);
