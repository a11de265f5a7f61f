// What the scripts in this folder share: a table, a loose and a tight shape of it, and nodes that each have their own file of shapes.
import { BIN, nats, until } from '../lib.mjs';
import { JWT_SECRET, SECRET, broken, nodeOf, postgres, token } from '../operator/support.mjs';
import { Member, file } from '../permissions/support.mjs';
export * from '../operator/support.mjs';
export { sleep } from '../lib.mjs';
export { file, until };

export const TASKS = `CREATE TABLE tasks (id int PRIMARY KEY, owner text, is_shared bool); CREATE INDEX ON tasks (owner);
  INSERT INTO tasks VALUES (1, 'ann', false), (2, 'bob', true)`;
export const shapeOf = (filter) =>
  `[shapes.tasks]\ntable = "tasks"\nwhere = "${filter}"\nparams = [{ claim = "sub" }]\n`;
export const LOOSE = shapeOf('owner = $1 OR is_shared'),
  TIGHT = shapeOf('owner = $1');
export const OTHER = '[shapes.own]\ntable = "tasks"\nwhere = "owner = $1"\nparams = [{ claim = "sub" }]\n';
export const need = async (what, f, ms = 30000) => (await until(f, ms)) || broken(what);

// A single process, with a file of shapes of its own.
export function serving(label, url, shapes, { flags = [], ...place } = {}) {
  const access = ['--secret', SECRET, '--jwt-secret', JWT_SECRET, '--shapes', file(`${label}.toml`, shapes)];
  return nodeOf(BIN, label, url, [...access, ...flags], place);
}
export function reload(node, shapes) {
  file(`${node.name}.toml`, shapes);
  node.signal('SIGHUP');
}
async function ask(node, path, bearer) {
  const r = await fetch(`http://127.0.0.1:${node.port}${path}`, { headers: { authorization: `Bearer ${bearer}` } });
  return { status: r.status, text: await r.text() };
}
export const health = (node) => ask(node, '/v1/health', SECRET);
// The ids of the tasks that ann is given, or the status that refuses her.
export async function given(node, shape = 'tasks') {
  const { status, text } = await ask(node, `/v1/shapes/${shape}?offset=-1`, token('ann'));
  return status === 200
    ? `[${JSON.parse(text)
        .flatMap((it) => it.value?.id ?? [])
        .sort()}]`
    : `a ${status}`;
}
export const gives = (node, ids) =>
  need(`${node.name} does not give ann ${ids}`, async () => (await given(node)) === ids);

// A cluster on a new database, whose `core` ingests and stores. A script's clusters share one Postgres and one NATS.
let shared;
export async function deployment(name, sql = TASKS) {
  shared ??= { server: postgres(), log: nats(3) };
  const { server, log } = shared,
    db = await server.database(name, sql),
    nodes = [];
  function member(label, roles, more) {
    const flags = ['--drain-notice', '0s', '--name', name];
    nodes.push(new Member(`${name}_${label}`, roles, { nats: log.url, flags, ...more }));
    return nodes.at(-1);
  }
  const core = member('core', 'ingest,store', { database: server.url(name) });
  const serve = (label, shapes) => member(label, 'serve', { shapes });
  return { server, log, db, core, serve, stop: () => Promise.all(nodes.map((it) => it.kill())) };
}
export async function restart(node, shapes) {
  await node.kill('SIGTERM');
  file(`${node.name}.toml`, shapes);
  node.start();
  return node;
}
