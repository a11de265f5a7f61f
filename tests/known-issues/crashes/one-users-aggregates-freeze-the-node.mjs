// One user's aggregates stop the whole node, its health check included, whenever the application updates a few thousand of that user's rows.
// Promise: the holder of a token "cannot stop a node with a filter ... costly filters take turns with other work" (SECURITY.md), and
//   changes arrive within 2 s (guarantees, 4).
// Trigger: with default settings, one user opens 100 queries (a tenth of their quota) of the form `count(*) FILTER (WHERE body ILIKE …)`.
//   Then one ordinary transaction updates a counter in 5,000 of their rows. Another user follows one row of another table.
// Control: the same 100 conditions are in `where` in place of `select`. That is the same work, but the engine does it in turns.
// Cause: an aggregate's expressions are evaluated for live changes and catch-ups by `add_change` in crates/http/src/stream/differences.rs,
//   on the runtime's threads, outside the engine's scheduler. The loops that call `Framer::change` give way only when a piece is full, and
//   a fold into few groups never fills one. So each response keeps a thread until its transaction ends, and the threads that
//   carry the log, the engine's driver and every socket are all taken.
import { Postgres, sleep } from '../lib.mjs';
import { Guarded, broken, token, verdict } from '../common.mjs';
import { NOTES, bystander, owned } from './support.mjs';

const QUERIES = 100,
  ROWS = 5000;
const pg = new Postgres(),
  db = await pg.database(
    'app',
    `${NOTES}
  CREATE TABLE comments (id int PRIMARY KEY, owner int, likes int, body text); CREATE INDEX ON comments (owner);
  INSERT INTO comments SELECT i, 1 + i % 2, 0, repeat(md5(i::text), 6) FROM generate_series(1, ${2 * ROWS}) i; ANALYZE`,
  );

async function round(user, query) {
  const node = await new Guarded(`node${user}`, pg.url('app'), owned('notes') + owned('comments')).ready(),
    bearer = token(user),
    streams = [];
  for (let number = 0; number < QUERIES; number++) {
    const asked = { bearer, ms: 100000, ...query(`body NOT ILIKE '%${'_'.repeat(60)}z${number}%'`) };
    const at = await node.get('/v1/shapes/comments', { ...asked, offset: 'now' });
    // A node may refuse such a query.
    if (at.status === 200) streams.push([asked, at]);
    else if (user === 1) broken(`the control got ${at.status} ${at.text}`);
  }
  const follow = async ([asked, at]) => {
    for (let polls = 0; polls < 4 && at.status === 200 && !at.text.includes('"add"'); polls++)
      at = await node
        .get('/v1/shapes/comments', { ...asked, offset: at.offset, handle: at.handle, live: true })
        .catch(() => ({}));
  };
  const following = Promise.all(streams.map(follow)),
    stop = await bystander(pg, node);
  await sleep(2000);
  const began = Date.now();
  await db.query(`UPDATE comments SET likes = likes + 1 WHERE owner = ${user}`);
  await Promise.race([following, sleep(60000)]);
  const longest = await stop();
  console.log(`user ${user}: served after ${Date.now() - began} ms`, longest);
  await node.kill();
  return longest;
}

const control = await round(1, (condition) => ({ where: condition, select: 'count(*) AS n, sum(likes) AS likes' }));
if (control.change > 2000 || control.health > 2000) broken(`the control is late too: ${JSON.stringify(control)}`);
const { change, health } = await round(2, (condition) => ({
  select: `count(*) FILTER (WHERE ${condition}) AS n, sum(likes) AS likes`,
}));
verdict(
  Math.max(change, health) > 2000 &&
    `another user's change took ${change} ms, and /v1/health ${health} ms (with the conditions in \`where\`: ${control.change} and ${control.health} ms)`,
);
