// A file gains a pool, a canary runs it, and the other nodes are restarted with it. When all are restarted with the earlier file
// again, on their own directories, every node answers 503 for the differing shapes and passes its health check.
//
// Promise: P82, and docs/permissions.md: a restart goes back "on a node that kept its data directory and last ran with a later file".
// Trigger: the earlier file was itself deployed over another, as in any cluster whose shapes have ever changed.
// Control: the earlier file is the cluster's first, which is the case that was fixed.
// Cause: the log still has the earlier file as a version of its own, so the node that goes back joins that version, and
//   `left_behind` (crates/sharedview/src/shapes/keeper.rs) logs more hearsay. Nothing newer is logged that would settle either.
import {
  BIN,
  JWT_SECRET,
  SECRET,
  broken,
  file,
  nats,
  nodeOf,
  port,
  postgres,
  sleep,
  started,
  token,
  until,
  verdict,
} from './support.mjs';

const shapes = (id, more = '') => `${more}[shapes.tasks]\ntable = "tasks"\nwhere = "id = ${id}"\n`;
const FIRST = shapes(1),
  EARLIER = shapes(2),
  POOLED = shapes(3, 'pool = "customers"\n'),
  server = postgres(),
  log = nats(3);
async function given(node) {
  const response = await fetch(`http://127.0.0.1:${node.port}/v1/shapes/tasks?offset=-1`, {
    headers: { authorization: `Bearer ${token('ann')}` },
  });
  const text = await response.text();
  return response.ok ? `${JSON.parse(text).flatMap((it) => it.value?.id ?? [])}` : `a ${response.status}`;
}
async function rollBack(name, first) {
  await server.database(name, 'CREATE TABLE tasks (id int PRIMARY KEY); INSERT INTO tasks VALUES (1), (2), (3)');
  const shared = [
    '--name',
    name,
    '--nats',
    log.url,
    '--secret',
    SECRET,
    '--peer-secret',
    'peer-secret-0123456789abcdef',
  ];
  const member = (label, url, flags) =>
    started(nodeOf(BIN, `${name}_${label}`, url, [...shared, '--peer-listen', `127.0.0.1:${port()}`, ...flags]));
  const serving = (label, text) =>
    member(label, null, [
      '--roles',
      'serve',
      '--jwt-secret',
      JWT_SECRET,
      '--shapes',
      file(`${name}_${label}.toml`, text),
    ]);
  const core = await member('core', server.url(name), ['--roles', 'ingest,store']);
  const nodes = [await serving('a', first), await serving('b', first)];
  const allGive = (id) => until(async () => (await Promise.all(nodes.map(given))).every((it) => it === `${id}`), 10000);
  async function deploy(text) {
    // A node saves its record within a second.
    for (const node of nodes) {
      await sleep(1200);
      await node.kill('SIGTERM');
      file(`${node.name}.toml`, text);
      node.start();
      await started(node);
    }
  }
  await deploy(EARLIER);
  if (!(await allGive(2))) broken('the earlier file is not served');
  const canary = await serving('canary', POOLED);
  await deploy(POOLED);
  await canary.kill('SIGTERM');
  if (!(await allGive(3))) broken('the file with a pool is not served');
  await deploy(EARLIER);
  const problem =
    !(await allGive(2)) &&
    `after the rollback, the healthy nodes give ${(await Promise.all(nodes.map(given))).join(' and ')}`;
  await Promise.all([core, ...nodes].map((it) => it.kill()));
  return problem;
}
const control = await rollBack('control', EARLIER);
if (control) broken(control);
verdict(await rollBack('changed', FIRST));
