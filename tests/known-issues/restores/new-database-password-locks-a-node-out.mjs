// A cluster that has no --peer-secret cannot be given a new database password a node at a time. The first node to get it never
// becomes healthy, so a rolling restart stops there. Its health check says "no ingest node leads" although one does, and names no fix.
// A node that is given a new --peer-secret says the same.
// Promise: docs/guarantees.md, new credentials cause no lasting stall; docs/operations.md, "a 503 has a `reason` with any fix".
// It is enough that the node joins, or that its reason names the secret.
// Trigger: one of three nodes is restarted with another password in its URL. Control: it is restarted with the same URL.
// Cause: `peer_secret` (crates/sharedview/src/cluster/mod.rs) derives the secret from the whole URL, and a node has only one.
// That its peers refuse it never reaches the health check (crates/sharedview/src/health.rs).
import { SCHEMA, SECRET, nats, node, port, postgres, sleep, started, verdict } from './support.mjs';
const pg = postgres(),
  bus = nats(1);
await pg.database('app', SCHEMA);
await sleep(500);
const urlWith = (password) => pg.url('app', `admin:${password}`);
const nodes = [0, 1, 2].map((n) =>
  node(`node${n}`, urlWith('old'), ['--secret', SECRET, '--nats', bus.url, '--peer-listen', `127.0.0.1:${port()}`]),
);
for (const it of nodes) await started(it);
const [first] = nodes;
async function restart(password) {
  await first.kill('SIGTERM');
  first.args[first.args.indexOf('--database-url') + 1] = urlWith(password);
  await sleep(3000);
  await started(nodes[1]);
  first.start();
}

await restart('old');
await started(first);
await restart('new');
if (await first.healthy(25000)) verdict([]);
await started(nodes[1]);
const { reason } = await (
  await fetch(`${first.url}/v1/health`, { headers: { authorization: `Basic ${btoa(`:${SECRET}`)}` } })
).json();
console.log(first.tail(6));
verdict(!/secret/.test(reason) && `after 25 s the node is not healthy, while the others are, and says: ${reason}`);
