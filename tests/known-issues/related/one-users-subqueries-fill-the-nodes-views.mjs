// One user sends a few dozen filters by related rows, and another user's query then gets a 503.
// Promise: a user's filters are held to `filter_bytes_per_user` (docs/permissions.md).
// Trigger: each filter tests a wide column, and another choice of narrow ones.
// Cause: each choice of columns gets views of its own, with those columns' values. Its user is charged a flat 128 KiB.
import { broken, JWT_SECRET, token, verdict } from '../common.mjs';
import { start } from './support.mjs';

const COLUMNS = [...'abcdefg'];
const { node } = await start(
  `CREATE TABLE issues (id int PRIMARY KEY, org int); CREATE INDEX ON issues (org);
  CREATE TABLE notes (id int PRIMARY KEY, org int, issue int, body text, ${COLUMNS.map((it) => `${it} int DEFAULT 0`)});
  CREATE INDEX ON notes (org); CREATE INDEX ON notes (issue);
  INSERT INTO issues SELECT n, n % 50 FROM generate_series(1, 500) n;
  INSERT INTO notes SELECT n, 1 + n % 2, n % 500, repeat(md5(n::text), 32)
  FROM generate_series(1, 20000) n; ANALYZE`,
  `
[shapes.issues]
table = "issues"
where = "org = $1"
params = [{ claim = "sub" }]
relations.notes = { shape = "notes", on = { id = "issue" } }
[shapes.notes]
table = "notes"
where = "org = $1"
params = [{ claim = "sub" }]`,
  ['--jwt-secret', JWT_SECRET, '--view-bytes', '256MiB'],
);

function ask(user, choice) {
  const tests = COLUMNS.filter((_, place) => (choice >> place) & 1).map((it) => ` AND ${it} >= 0`);
  const where = `id IN (SELECT issue FROM notes WHERE body <> ''${tests.join('')})`;
  return node.get('/v1/shapes/issues', { bearer: token(user), offset: '-1', where });
}

if ((await ask(1, 0)).status !== 200) broken('the first filter was refused');
for (let choice = 1; choice < 40; choice++) await ask(1, choice);
const { status } = await ask(2, 0);
verdict(status === 200 ? [] : [`another user gets ${status} for the same first filter`]);
