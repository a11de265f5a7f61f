// A client is away for 20 s, which is within --resume-grace. By then the store nodes are down, so its request waits for 25 s. When they are back, an edge tells it to
// refetch (`too_far_behind`), though all its history is there. The same request to a serve node is sent what it missed.
// Promises: D10 and docs/guarantees.md ("an outage does not count as time away"), D9, N11.
// Trigger: the client asks an edge. Controls: its twin asks a serve node, through the same outage; and the same absence with no outage. All flags have their defaults.
// Cause: a failed read restarts the grace period only on the node that made it (`take_answer`, crates/serve/src/driver.rs). An edge judges by its own `RecentFrontiers`,
// which it resets only if it lacks a serve node or the log (`State::tick`, crates/serve/src/edge/mod.rs).
import { SECRET, abort, sleep } from '../record/cluster.mjs';
import { teams, verdict } from '../record/teams.mjs';
const { db, cluster } = await teams({ users: 1, counts: { ingest: 'a', store: 'ab', serve: 'a', edge: 'a' } });
await db.query(`CREATE TABLE doc (id int PRIMARY KEY, body text); INSERT INTO doc VALUES (1, '')`);

function follower(node) {
  let place = 'offset=-1';
  return async () => {
    let refusals = 0;
    for (const end = Date.now() + 120000; Date.now() < end;) {
      const r = await node.get(`/v1/shape?table=doc&where=id=1&secret=${SECRET}&${place}`, 100000);
      if (r.status === 409) return { refusals, refetch: r.headers.get('sharedview-refetch-reason') };
      if (r.status !== 200) {
        refusals++;
        await sleep(300);
        continue;
      }
      place = `offset=${r.headers.get('electric-offset')}&handle=${r.headers.get('electric-handle')}`;
      if (JSON.parse(r.text).at(-1)?.headers.control === 'up-to-date') return { refusals };
    }
    abort(`a client of ${node.name} never caught up`);
  };
}
const clients = ['serve', 'edge'].map((role) => follower(cluster.of(role)[0])),
  catchUp = () => Promise.all(clients.map((it) => it()));
await catchUp();
let isWriting = true;
(async () => {
  for (; isWriting; await sleep(50)) await db.query(`UPDATE doc SET body = repeat(md5(random()::text), 1000)`);
})();
await sleep(20000);
if ((await catchUp()).some((it) => it.refetch)) abort('a client was told to refetch with no outage');
await sleep(19000);
await Promise.all(cluster.of('store').map((it) => it.kill()));
await sleep(1000);
const outcome = catchUp();
await sleep(25000);
isWriting = false;
cluster.of('store').forEach((it) => it.start());
const [control, got] = await outcome;
console.log(got, control);
if (control.refetch) abort(`the serve node's client was told to refetch (${control.refetch})`);
verdict(
  got.refetch &&
    `after 20 s away and 25 s of waiting for the store, the edge's client got a 409 ${got.refetch}; the serve node's client was sent what it had missed`,
);
