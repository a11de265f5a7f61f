// A serve node that cannot reach the store fails its health check, as it should. But edges do not read that check. They go on giving it queries,
// and pass their own check, so the load balancer keeps sending them clients who get only 503s, although another serve node is well.
// Promise: /v1/health is 200 only while a node can serve (P100, D90). A serve node behind edges that is slow costs 5 s (N33), and one that is 5 s
// behind hands its clients over (N36).
// Trigger: one serve node is cut off from the store nodes, and still hears NATS. There is an edge in each serve node's zone, as the manual advises.
// Control: the same moves and first syncs, with no cut.
// Cause: the condition that a serve node tells its edges (`Relay`, crates/serve/src/relay/mod.rs) is `Fit` unless it is overloaded or does not hear the
// log. It leaves out the store's part of `HealthCheck::verdict` (crates/sharedview/src/health.rs). `State::judge_nodes` (crates/serve/src/edge/placement.rs)
// compares only the node's frontier, and not the lanes that wait for moves.
import { abort, sever, sleep, token } from './cluster.mjs';
import { teams, verdict } from './teams.mjs';
const { cluster, move, watch } = await teams({ counts: { edge: 'bc' } }),
  [serve, other] = cluster.of('serve'),
  [edge] = cluster.of('edge');
let user = 50;
const firstSyncs = () =>
  Promise.all(
    [1, 2, 3, 4].map(() =>
      edge.get('/v1/shapes/tasks?offset=-1', 12000, token(user++)).then(
        (r) => r.status,
        () => 'no answer',
      ),
    ),
  );
async function attempt(ms, wait) {
  const watching = watch(ms);
  await sleep(200);
  await move();
  await sleep(wait);
  const statuses = await firstSyncs(),
    { ages, alarms } = await watching;
  return { statuses, worst: Math.max(...ages), alarms };
}

const control = await attempt(5000, 0);
if (control.worst > 4000 || control.statuses.some((s) => s !== 200) || control.alarms.size)
  abort(`the control: ${JSON.stringify(control)}`);
await sever([serve], cluster.of('store'));
const { statuses, worst, alarms } = await attempt(38000, 25000);
if (alarms.has(other)) abort('the other serve node is not healthy');
verdict(
  !alarms.has(edge) &&
    (statuses.some((s) => s !== 200) || worst > 25000) &&
    `the serve node failed its check after ${(alarms.get(serve) / 1000).toFixed(0)} s, and its edge never did; 25 s after the cut, first syncs through that edge got ${statuses.join(', ')}, and a live client had waited up to ${(worst / 1000).toFixed(0)} s`,
);
