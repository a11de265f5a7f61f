// The serve node behind the load balancer is overloaded. Another, which the balancer does not know, such as one for staff, is idle. The late
// node therefore closes all its connections, and its clients, which were late, now get nothing but the balancer's 503s.
//
// Promise: "nobody moves while all are late" (crates/cluster/src/relief.rs), as all are that a client can reach. No answer is wrong.
// Control: the same overload without the other node. The clients keep their streams.
// Cause: `Relief::run` in crates/cluster/src/relief.rs lets a node consent to take clients that can never reach it.
import { Rig, end, sleep } from '../rig.mjs';
const name = 'node-outside-the-balancer-empties-a-late-one',
  rig = await Rig.start({ users: 300, teams: 150, buses: 1, stores: 2, ingesters: 1, serves: 1 });
rig.rowsPerCommit = 4;
rig.load(300, 5);
// How many clients are being refused after 35 s in which the node runs for 1 ms in every 150.
async function refused() {
  await sleep(3000);
  const lift = rig.throttle(rig.serves[0], 1, 149);
  await sleep(35000);
  const count = rig.clients.filter((client) => client.refused.at(-1)?.time > Date.now() - 3000).length;
  if (!rig.late(5000)) end(2, 'set-up failed: the node was not late');
  await lift();
  await rig.recovered();
  return count;
}
const control = await refused();
if (control > 30) end(2, `set-up failed: ${control} clients of the control were refused`);
await rig.add('serve').healthy();
const count = await refused();
end(
  ...(count > 100
    ? [
        1,
        `FAIL ${name}: ${count} of 300 clients lost their streams and get only 503s, and ${control} without the idle node`,
      ]
    : [0, `ok ${name}`]),
);
