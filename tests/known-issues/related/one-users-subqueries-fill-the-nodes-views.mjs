// One user opens two dozen filters by related rows, and another user's query then gets a 503.
// Promise: a user's filters are held to `filter_bytes_per_user` (docs/permissions.md).
// Trigger: each filter tests a wide column, and another choice of narrow ones.
// Cause: each choice of columns gets views of its own, with those columns' values. Its user is charged a flat 128 KiB.
import { until } from '../lib.mjs';
import { broken, JWT_SECRET, token, verdict } from '../common.mjs';
import { start } from './support.mjs';

const COLUMNS = [...'abcdefg'];
const { node, connect } = await start(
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

function where(choice) {
  const tests = COLUMNS.filter((_, place) => (choice >> place) & 1).map((it) => ` AND ${it} >= 0`);
  return `id IN (SELECT issue FROM notes WHERE body <> ''${tests.join('')})`;
}

const client = connect(1);
let opened = 0;
for (; opened < 40; opened++) {
  let isLive = false;
  client.query('issues', { where: where(opened) }).subscribe(({ status }) => {
    isLive = status === 'live';
  });
  if (!(await until(() => isLive, 5000))) break;
}
if (opened === 0) broken('the first filter was refused');
const { status } = await node.get('/v1/shapes/issues', { bearer: token(2), offset: '-1', where: where(0) });
verdict(status === 200 ? [] : [`another user gets ${status} once ${opened} filters are open`]);
