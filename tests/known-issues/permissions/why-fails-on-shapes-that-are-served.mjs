// `sharedview why` ends with a Postgres error, and explains nothing, for shapes that the engine serves and that the manual
// recommends: one with COLLATE sharedview.unicode, and one whose guard follows the expression that it protects.
// Promise: P84, "why shows which condition keeps a row from a user".
// Trigger: those shapes. Control: the same with COLLATE "C", and with the guard first.
// Cause: `why` (crates/sharedview/src/shapes/why.rs) has Postgres evaluate the shape's text, which is in the engine's
// dialect. `shapes check --against-rls` (rls/compare.rs) does the same.
import { Guarded, Postgres, broken, command, file, sync, verdict } from './support.mjs';
const postgres = new Postgres();
await postgres.database(
  'app',
  `CREATE TABLE docs (id int PRIMARY KEY, owner text, name text, n int); INSERT INTO docs VALUES (1, 'ann', 'a', 0), (2, 'ann', 'b', 20)`,
);
const shapes = {
  control_order: ['', `order_by = 'name COLLATE "C"'\nlimit = 1`],
  control_guard: [' AND (n = 0 OR 10 / n > 1)', ''],
  order: ['', 'order_by = "name COLLATE sharedview.unicode"\nlimit = 1'],
  guard: [' AND (10 / n > 1 OR n = 0)', ''],
};
const text = Object.entries(shapes)
  .map(
    ([name, [filter, rest]]) =>
      `[shapes.${name}]\ntable = "docs"\nwhere = "owner = $1${filter}"\nparams = [{ claim = "sub" }]\n${rest}\n`,
  )
  .join('');
const node = await new Guarded('engine', postgres.url('app'), text).ready(),
  problems = [];
for (const name of Object.keys(shapes)) {
  if ((await sync(node, name, { sub: 'ann' })).shown !== '[1]') broken(`${name} is not served`);
  const { out, err } = command(
    'why',
    '--shapes',
    file('shapes.toml', text),
    '--shape',
    name,
    '--claims',
    '{"sub": "ann"}',
    '--row',
    'id = 1',
    '--database-url',
    postgres.url('app'),
  );
  if (out.includes('The row is in the shape')) continue;
  if (name.startsWith('control')) broken(`${name}: ${out}${err}`);
  problems.push(`${name}: ${(out + err).trim().split('\n')[0]}`);
}
verdict(problems);
