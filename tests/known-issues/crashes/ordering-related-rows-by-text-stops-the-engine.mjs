// One request for an issue with its first three comments in alphabetical order holds up every other client's changes for many seconds.
// Promise: changes arrive within 2 s (guarantees, 4), "only the clients that need them wait for ... a first sync" (guarantees, Failures), and the
//   holder of a token cannot stop a node (SECURITY.md).
// Trigger: with default settings, an issue has 100,000 comments of about 2 KB that begin with the same template, as quoted mail or a bot's reports
//   do. A user asks once for `include={"comments":{"order_by":"body COLLATE sharedview.unicode","limit":3}}`. That collation is the engine's own,
//   and is not among those of the known issue about long texts.
// Control: the same rows, order and limit as a window of their own.
// Cause: `Sorted::of` and `test_every_row` in crates/engine/src/related/groups.rs sort a whole group in one step that cannot pause, under the
//   engine's lock. They count 8 units a row, and ignore `SortKey::is_costly`, `count_work` and `comparison_work`, which windows use to take turns.
//   Only filters count towards `MOST_FILTER_WORK` in related/lookup.rs.
import { Postgres, sleep } from '../lib.mjs';
import { Guarded, broken, token, verdict } from '../common.mjs';
import { NOTES, bystander, owned } from './support.mjs';

const ROWS = 100000;
const pg = new Postgres();
await pg.database(
  'app',
  `${NOTES}
  CREATE TABLE issues (id int PRIMARY KEY, owner int); CREATE INDEX ON issues (owner); INSERT INTO issues VALUES (1, 1);
  CREATE TABLE comments (id int PRIMARY KEY, issue_id int, owner int, body text); CREATE INDEX ON comments (issue_id); CREATE INDEX ON comments (owner);
  INSERT INTO comments SELECT i, 1, 1, (ARRAY['Re: ', 'RE: ', 're: '])[1 + i % 3] || repeat('La vérification a échoué, voir le détail. ', 40) || md5(i::text)
    FROM generate_series(1, ${ROWS}) i; ANALYZE`,
);
const shapes = `${owned('issues')}[shapes.issues.relations]\ncomments = { shape = "comments", on = { id = "issue_id" } }\n${owned('comments')}${owned('notes')}`;
const node = await new Guarded('node', pg.url('app'), shapes).ready();

async function round(shape, query) {
  const stop = await bystander(pg, node);
  await sleep(500);
  const began = Date.now(),
    { status, text } = await node.get(`/v1/shapes/${shape}`, { bearer: token(1), offset: -1, ms: 100000, ...query }),
    took = Date.now() - began;
  const longest = await stop();
  console.log(shape, { status, took, ...longest });
  return { status, text, ...longest };
}
const first = { order_by: 'body COLLATE sharedview.unicode', limit: 3 };
const control = await round('comments', first);
if (control.status !== 200 || control.change > 2000)
  broken(`the control: ${control.status} ${control.text.slice(0, 200)}, ${control.change} ms`);
const { change } = await round('issues', { include: JSON.stringify({ comments: first }) });
verdict(
  change > 2000 &&
    `one request for four rows made another user's change take ${change} ms (as a window: ${control.change} ms)`,
);
