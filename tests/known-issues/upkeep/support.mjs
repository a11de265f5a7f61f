// What the scripts in this folder share: a table, shapes of it, and single processes that serve them.
import { BIN, until } from '../lib.mjs';
import { JWT_SECRET, SECRET, nodeOf } from '../operator/support.mjs';
import { file } from '../permissions/support.mjs';
export * from '../operator/support.mjs';
export { until };

export const TASKS = `CREATE TABLE tasks (id int PRIMARY KEY, owner text, is_shared bool, due timestamptz); CREATE INDEX ON tasks (owner);
  INSERT INTO tasks VALUES (1, 'ann', false), (2, 'bob', true)`;
export const shapeOf = (filter) =>
  `[shapes.tasks]\ntable = "tasks"\nwhere = "${filter}"\nparams = [{ claim = "sub" }]\n`;
export const OTHER = '[shapes.own]\ntable = "tasks"\nwhere = "owner = $1"\nparams = [{ claim = "sub" }]\n';

// A single process, with a file of shapes of its own.
export function serving(label, url, shapes, { flags = [], ...place } = {}) {
  const access = ['--secret', SECRET, '--jwt-secret', JWT_SECRET, '--shapes', file(`${label}.toml`, shapes)];
  return nodeOf(BIN, label, url, [...access, ...flags], place);
}
async function ask(node, path, bearer) {
  const r = await fetch(`http://127.0.0.1:${node.port}${path}`, { headers: { authorization: `Bearer ${bearer}` } });
  return { status: r.status, text: await r.text() };
}
export const health = (node) => ask(node, '/v1/health', SECRET);
