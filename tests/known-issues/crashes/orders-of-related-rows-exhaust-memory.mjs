// Every order in which anybody has ever asked for a large group of related rows stays in memory, and counts towards no limit. One user's
// small requests, one at a time, take gigabytes in a minute, and nothing stops them short of the node's death.
// Promise: "Every queue, cache and history has a bound", and a query "takes at most 2 KiB of a node, beyond the data that it shares with
//   others" (guarantees, Resources). Each user has limits on memory (permissions, Limits).
// Trigger: with default settings, an issue has 100,000 comments. A user asks for the issue with its first comment, each time in another
//   order. Every answer has two rows, and no request stays open. The script stops once the node has grown by 3 GiB, which is more than
//   --view-bytes, --window-bytes and --sort-bytes together.
// Control: as many different queries, which differ in their `limit` and not in their order.
// Cause: `SortedGroups` in crates/engine/src/related/groups.rs keeps a sorted copy of the group's keys for each (view, order). It has no bound and
//   is in no count of bytes. `Followers::tick` (related/mod.rs) drops an entry only when its view goes, and not when its query or plan does.
import { Postgres, sleep } from '../lib.mjs';
import { Guarded, broken, token, verdict } from '../common.mjs';
import { owned, residentMiB } from './support.mjs';

const QUERIES = 300,
  MOST_MIB = 3072;
const pg = new Postgres();
await pg.database(
  'app',
  `
  CREATE TABLE issues (id int PRIMARY KEY, owner int); CREATE INDEX ON issues (owner); INSERT INTO issues VALUES (1, 1);
  CREATE TABLE comments (id int PRIMARY KEY, issue_id int, owner int, likes int, score int, posted timestamptz, title text);
  CREATE INDEX ON comments (issue_id); CREATE INDEX ON comments (owner);
  INSERT INTO comments SELECT i, 1, 1, i % 97, i % 89, '2020-01-01'::timestamptz + i * interval '1 s', repeat(md5(i::text), 3) FROM generate_series(1, 100000) i; ANALYZE`,
);
const shapes = `${owned('issues')}[shapes.issues.relations]\ncomments = { shape = "comments", on = { id = "issue_id" } }\n${owned('comments')}`;
const node = await new Guarded('node', pg.url('app'), shapes).ready(),
  bearer = token(1);

const WAYS = ['', 'DESC', 'NULLS FIRST', 'DESC NULLS LAST'];
const order = (number) =>
  ['likes', 'score', 'posted', 'title', 'owner']
    .map((column, place) => `${column} ${WAYS[(number >> (2 * place)) & 3]}`)
    .join(', ');
const ask = (comments) =>
  node
    .get('/v1/shapes/issues', { bearer, offset: -1, include: JSON.stringify({ comments }) })
    .catch((e) => ({ text: `${e}` }));
async function round(comments) {
  const before = residentMiB(node),
    end = Date.now() + 80000;
  let asked = 0,
    answered = 0,
    grown = 0;
  while (asked < QUERIES && grown <= MOST_MIB && Date.now() < end && node.child) {
    answered += (await ask(comments(asked++))).status === 200;
    if (node.child) grown = residentMiB(node) - before;
  }
  console.log({ asked, answered, grown, seconds: Math.round((Date.now() - end) / 1000) + 80 });
  return { asked, answered, grown };
}

const first = await ask({ order_by: order(0), limit: 1 });
if (first.status !== 200) broken(`the first query got ${first.status} ${first.text}`);
const control = await round((number) => ({ order_by: order(0), limit: 2 + number }));
if (control.answered < QUERIES || control.grown > 500) broken(`the control: ${JSON.stringify(control)}`);
const { asked, grown } = await round((number) => ({ order_by: order(1 + number), limit: 1 }));
if (!node.child) verdict(`the node ended after ${asked} requests: ${node.tail(2)}`);
await sleep(1000);
const counted = [
  ...(await node.get('/metrics')).text.matchAll(/^sharedview_(?:view|window|store_sorted_key)_bytes (\d+)/gm),
].reduce((sum, it) => sum + Number(it[1]), 0);
verdict(
  grown > MOST_MIB &&
    `${asked} requests for two rows each, all finished, left the node ${grown} MiB larger, while its views, windows and sort keys count ${Math.round(counted / 2 ** 20)} MiB (control: ${control.grown} MiB for ${control.asked})`,
);
