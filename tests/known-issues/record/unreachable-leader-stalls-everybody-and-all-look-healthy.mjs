// If the other nodes cannot reach the leading ingest node, while it still reaches Postgres and NATS, it goes on leading for as long as that lasts.
// Every client with a move gets no more changes of any kind, and no new client can sync. The standby never takes over, and every node answers 200.
// Promise: a node that has stopped delivering says so within 10 s, even if the cause is on another node (D90). /v1/health is 200 only while a node
// can serve (P100). `status` fails if a node is unhealthy (P99). A change reaches a client whose serve node is up within 2 s (B4).
// Trigger: packets to the leader's peer port are dropped, as by a firewall's rule or a wrong --peer-advertise on a standby that has come to lead.
// Then the users join teams that nobody has read.
// Control: the same moves and new clients, with no cut.
// Cause: `HealthCheck::verdict` (crates/sharedview/src/health.rs) ignores `Outage::Peer` of the ingester, since "the log's silence will tell", but
// fills and the positions of signed streams go by that port and not by the log. `Lag::of_node` (crates/serve/src/lag.rs) does not count an idle wait.
// A standby takes over only from a leader whose log is silent or late.
import { BIN, abort, sever, shell, sleep } from './cluster.mjs';
import { teams, verdict } from './teams.mjs';
const { cluster, open, move, watch } = await teams();
let user = 50;
async function attempt(ms) {
  const watching = watch(ms);
  await sleep(200);
  await move();
  const fresh = [1, 2, 3, 4].map(() => open(user++)),
    { ages, alarms } = await watching;
  return {
    stalled: ages.filter((age) => age > 15000).length,
    worst: Math.max(...ages),
    alarms,
    unloaded: fresh.filter((list) => list.status === 'loading').length,
  };
}

const control = await attempt(6000);
if (control.worst > 5000 || control.unloaded || control.alarms.size) abort(`the control: ${JSON.stringify(control)}`);
const leader = await cluster.leader();
await sever([leader], cluster.nodes);
const { stalled, worst, alarms, unloaded } = await attempt(40000),
  status = await shell(BIN, ['status', '--nats', cluster.nats], { env: {} }).then(
    () => 0,
    (e) => e.code,
  );
verdict(
  (stalled || unloaded) &&
    ![...alarms.values()].some((ms) => ms < 15000) &&
    `${stalled} of 12 clients got no change for ${(worst / 1000).toFixed(0)} s and ${unloaded} of 4 new ones never loaded; ${alarms.size} of ${cluster.nodes.length} nodes failed their health check, \`status\` exited with ${status}, and the standby ${(await cluster.leader()) === leader ? 'did not take' : 'took'} over`,
);
