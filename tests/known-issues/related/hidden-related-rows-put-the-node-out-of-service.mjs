// Thirty users open a feed of 50 posts, each with the user's own vote. None of them is served, the node fails its health check and
// refuses other people's new queries, and its memory grows by gigabytes that no bound or gauge counts.
// Promise: "If hidden rows take it past that, the query is only slower" (docs/queries.md). "Every queue, cache and history has a
//   bound", and "Only the clients that need them wait for … a first sync" (docs/guarantees.md).
// Trigger: each post has 25,000 votes, so that all of them take over an eighth of `--view-bytes`. A user may see one of each.
// Control: the same users and query, on posts with 15,000 votes each.
// Cause: every follower first loads the shared views, until `Load::take_page` (crates/engine/src/loads.rs) fails at 256 MB. Only the
//   load's asker then becomes private (`Writer::fail_load`), and each of the others begins the same load again. A live follower that has
//   waited for a lease is ended by `Followers::tick`, and opens anew. The views of each failed load go to `Views::dropped`, which is
//   in no count of bytes, and which `Views::compact` frees more slowly than the loads fill it.
import fs from 'node:fs';
import { sleep, until } from '../lib.mjs';
import { broken, token, verdict } from '../common.mjs';
import { start } from './support.mjs';

const USERS = 30,
  POSTS = 50,
  PATIENCE = 110,
  MOST_GROWTH_MIB = 3072,
  STOP_AT_MIB = 6500;
const { node, connect } = await start(
  `
  CREATE TABLE posts (id int PRIMARY KEY, forum int); CREATE INDEX ON posts (forum);
  CREATE TABLE votes (post_id int, user_id int, points int);
  CREATE TABLE notes (id int PRIMARY KEY);
  INSERT INTO posts SELECT i, i / ${POSTS} FROM generate_series(0, ${2 * POSTS - 1}) i;
  INSERT INTO votes SELECT id, voter, 1 FROM posts, generate_series(1, 15000 + 10000 * forum) voter;
  ALTER TABLE votes ADD PRIMARY KEY (post_id, user_id); CREATE INDEX ON votes (user_id); ANALYZE`,
  `
[shapes.posts]
table = "posts"
relations = { my_votes = { shape = "my_votes", on = { id = "post_id" } } }
[shapes.my_votes]
table = "votes"
where = "user_id = $1"
params = [{ claim = "sub" }]
[shapes.notes]
table = "notes"
where = "id = $1"
params = [{ claim = "sub" }]`,
);
const mebibytes = () =>
  Math.round(/VmRSS:\s*(\d+)/.exec(fs.readFileSync(`/proc/${node.child.pid}/status`, 'utf8'))[1] / 1024);

let stranger = 1000;
async function openFeeds(forum) {
  const clients = Array.from({ length: USERS }, (_, user) => connect(user + 1)),
    [began, before] = [Date.now(), mebibytes()];
  const feeds = clients.map((client) =>
    client.query('posts', {
      where: 'forum = $1',
      values: [forum],
      orderBy: 'id',
      limit: POSTS,
      include: { my_votes: true },
    }),
  );
  const seen = { served: 0, seconds: 0, growth: 0, probes: 0, refused: 0, unhealthy: 0 };
  await until(
    async () => {
      const [health, other] = await Promise.all([
        node.get('/v1/health'),
        node.get('/v1/shapes/notes', { bearer: token(stranger++), offset: '-1' }),
      ]);
      seen.probes++;
      seen.unhealthy += health.status !== 200;
      seen.refused += other.status !== 200;
      seen.served = feeds.filter(
        (feed) => feed.rows.filter((post) => post.my_votes.length === 1).length === POSTS,
      ).length;
      seen.seconds = Math.round((Date.now() - began) / 1000);
      seen.growth = Math.max(seen.growth, mebibytes() - before);
      return seen.served === USERS || mebibytes() > STOP_AT_MIB;
    },
    PATIENCE * 1000,
    1000,
  );
  await Promise.all(clients.map((client) => client.close()));
  console.log(`forum ${forum}`, JSON.stringify(seen));
  return seen;
}
const control = await openFeeds(0);
if (control.served < USERS) broken(`only ${control.served} users got the feed that has fewer votes`);
await node.kill('SIGTERM');
node.start();
await node.ready();
await sleep(1000);

// The feeds may be slow. But some must arrive, and others must not pay for them.
const { served, seconds, growth, probes, refused, unhealthy } = await openFeeds(1);
verdict([
  served === 0 && `none of ${USERS} users had the feed after ${seconds} s (control: all in ${control.seconds} s)`,
  growth > MOST_GROWTH_MIB && `for ${USERS} users the node grew by ${growth} MiB (control: ${control.growth})`,
  refused > 20 && `${refused} of ${probes} new queries of other users were refused (control: ${control.refused})`,
  unhealthy > 60 && `${unhealthy} of ${probes} health checks failed`,
]);
