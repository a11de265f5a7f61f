// If one link between two of the three NATS servers fails, the nodes on one of them stop hearing a leader that is on the other. They never try the
// third server, which reaches both, and never fetch the log from the leader, which they can still reach. So if both serve nodes are on that server,
// no client gets a change for as long as the link is down. (If two store nodes are, every client with a move stalls, and its node looks healthy.)
// Killing that NATS server would have cost under 2 s.
// Promise: a change reaches a client whose serve node is up and reachable within 2 s (B4), and the system carries on instead of waiting (B9).
// Trigger: packets between two NATS servers are dropped. Nodes choose their servers at random, so here each is told where to begin. It learns of the others.
// Control: the same server is killed instead.
// Cause: only unanswered pings move a node to another NATS server (`Options::for_client`, crates/jetstream/src/connection.rs). A silent log does not.
import { abort, sever } from './cluster.mjs';
import { teams, verdict } from './teams.mjs';
const { cluster, watch, settle } = await teams({
  bus: (name) => (/ingest/.test(name) ? 0 : /serve/.test(name) ? 1 : 2),
});
const heal = await sever([cluster.buses[0]], [cluster.buses[1]]),
  { ages, alarms } = await watch(45000),
  stalled = ages.filter((age) => age > 25000);
await heal();
await settle(70000);

await cluster.buses[1].kill();
const control = Math.max(...(await watch(7000)).ages);
if (control > 5000) abort(`the control's clients waited ${control} ms`);
verdict(
  stalled.length &&
    `${stalled.length} of 12 clients got no change for ${(Math.max(...ages) / 1000).toFixed(0)} of the 45 s watched, where killing that NATS server cost ${control} ms; ${
      [...alarms.keys()]
        .map((n) => n.name)
        .sort()
        .join(', ') || 'no nodes'
    } failed their health checks`,
);
