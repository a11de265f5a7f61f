// A live list with nested relations is late by tens of seconds after a short burst of small transactions, on an idle machine.
// Once it is a page behind, it takes one transaction for each round trip to Postgres. All of its client's queries wait with it,
// and a client that resumes across the same transactions is as slow.
// Promise: changes arrive within 2 s, at rates of up to 25,000 commits a second (docs/guarantees.md, promise 4).
// Trigger: an import adds 4,000 issues, and after each one its first comment, in 8,000 commits of one row. The list has the
//   newest 50 issues, their comments, and those comments' reactions. A related shape whose filter looks its issue up does as well.
// Control: the same import and list, without the reactions.
// Cause: `look_ahead` in crates/engine/src/related/follower.rs works each later transaction out against the present references.
//   So it finds the comments' groups of the coming issues, but not the later changes to those groups, which become due only once
//   their issue has entered. Each comment's own groups are then found singly, and cost a fill and a read of history each.
import { sleep, until } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { start } from './support.mjs';

const ISSUES = 4000,
  PATIENCE = 120;
const { db, node, connect } = await start(
  `
  CREATE TABLE issues (id serial PRIMARY KEY, owner text); CREATE INDEX ON issues (owner);
  CREATE TABLE comments (id serial PRIMARY KEY, issue_id int); CREATE INDEX ON comments (issue_id);
  CREATE TABLE reactions (id serial PRIMARY KEY, comment_id int); CREATE INDEX ON reactions (comment_id)`,
  `
[shapes.issues]
table = "issues"
where = "owner = $1"
params = [{ claim = "sub" }]
relations = { comments = { shape = "comments", on = { id = "issue_id" } } }
[shapes.comments]
table = "comments"
relations = { reactions = { shape = "reactions", on = { id = "comment_id" } } }
[shapes.reactions]
table = "reactions"`,
);
const sourceReads = async () =>
  Number(/^sharedview_source_reads_total (\d+)/m.exec((await node.get('/metrics')).text)?.[1] ?? 0);

// How long after the import's last commit the list shows it.
async function afterImport(user, include) {
  const client = connect(user),
    list = client.query('issues', { orderBy: 'id DESC', limit: 50, include });
  await list.ready;
  await sleep(1000);
  const [readsBefore, began] = [await sourceReads(), Date.now()];
  let last;
  for (let count = 0; count < ISSUES; count++) {
    last = Number(await db.one(`INSERT INTO issues (owner) VALUES ('${user}') RETURNING id`));
    await db.query(`INSERT INTO comments (issue_id) VALUES (${last})`);
  }
  const committed = Date.now();
  await until(
    () => list.rows[0]?.id === last && list.rows.every((issue) => issue.comments.length === 1),
    PATIENCE * 1000,
    10,
  );
  const outcome = {
    importSeconds: (committed - began) / 1000,
    late: (Date.now() - committed) / 1000,
    reads: (await sourceReads()) - readsBefore,
  };
  console.log(JSON.stringify(include), outcome);
  await client.close();
  return outcome;
}
const control = await afterImport('ada', { comments: true });
if (control.late > 2) broken(`the list with one level of relations was ${control.late} s late`);
const nested = await afterImport('ben', { comments: { include: { reactions: true } } });
verdict(
  nested.late > 2 &&
    `the last commit arrived after ${nested.late.toFixed(1)} s and ${nested.reads} reads of Postgres (control: ${control.late.toFixed(2)} s and ${control.reads} reads)`,
);
