// A serve node that can reach only its own zone's store node delivers nothing more to any client with a move, for as long as that lasts. It passes
// its health check and keeps its clients, and the edges keep their queries on it, although their spares on the other serve node are current.
// Promise: a node that has stopped delivering says so within 10 s (D90), and one that is 5 s behind hands its clients over if another is on time (N36, N33).
// Trigger: one serve node is cut off from the two store nodes in other zones, and still hears NATS. Then the users join some teams.
// Control: the same moves while it is cut off from only one of them.
// Cause: `health` in crates/cluster/src/sharded.rs is content if any one store node answers. `Lag::of_node` (crates/serve/src/lag.rs) is capped by the
// time for which the engine has been busy, so a node that waits idly is never late, even if all its subscriptions are and no other node's are.
// `State::judge_nodes` (crates/serve/src/edge/placement.rs) compares only the node's frontier, and not its held lanes.
import { abort, sever, sleep } from './cluster.mjs';
import { teams, verdict } from './teams.mjs';
const { cluster, move, watch, settle } = await teams({ counts: { edge: 'bc' } }),
  [serve] = cluster.of('serve'),
  far = cluster.of('store').filter((n) => n.zone !== serve.zone);
async function attempt(stores, ms) {
  const heal = await sever([serve], stores),
    watching = watch(ms);
  await sleep(200);
  await move(30);
  const seen = await watching;
  await heal();
  return seen;
}

const control = await attempt(far.slice(0, 1), 8000);
if (Math.max(...control.ages) > 6000) abort(`the control's clients waited ${control.ages} ms`);
await settle();
const { ages, alarms } = await attempt(far, 40000),
  stalled = ages.filter((age) => age > 30000);
verdict(
  stalled.length &&
    ![...alarms.values()].some((ms) => ms < 15000) &&
    `${stalled.length} of 12 clients got no change for ${(Math.max(...ages) / 1000).toFixed(0)} s, while ${ages.filter((age) => age < 5000).length} on the other serve node were current, and ${alarms.size} nodes failed their health check`,
);
