// A user's own issue, with its notes, gets a 400 because notes that they may not see are under it. That tells them that such rows exist,
// and it takes their own rows away. A small `--group-bytes` stands for the default of 2 GiB.
//
// Promise: "Hidden rows count towards none of a relation's limits" (SECURITY.md). docs/known-issues.md lists this one.
// Trigger: the hidden rows under one key take more than `--group-bytes`.
// Control: an issue with a few hidden notes, which cannot be told from one with none.
// Cause: the store holds whole groups by the relation's key, and its refusal of a large one reaches the client as a 400.
import { application, broken, shape, sync, token, verdict } from './support.mjs';
const { node } = await application(
  `CREATE TABLE issues (id int PRIMARY KEY, owner text); INSERT INTO issues VALUES (1, 'ann'), (2, 'ann'), (3, 'ann');
  CREATE TABLE notes (id int PRIMARY KEY, issue_id int, author text, is_private bool, body text); CREATE INDEX ON notes (issue_id); CREATE INDEX ON notes (author);
  INSERT INTO notes SELECT n, 3 - (n < 5)::int, 'bob', true, repeat(md5(n::text), 30) FROM generate_series(1, 4000) n; ANALYZE`,
  shape(
    'issues',
    'owner = $1',
    'sub',
    '[shapes.issues.relations]\nnotes = { shape = "notes", on = { id = "issue_id" } }',
  ) + shape('notes', 'author = $1 OR NOT is_private'),
  { flags: ['--group-bytes', '1MiB'] },
);
const ask = (id) =>
  sync(node, '/v1/shapes/issues', { bearer: token('ann'), where: `id = ${id}`, include: '{"notes":{}}' });
const [none, few, many] = [await ask(1), await ask(2), await ask(3)];
if (none.status !== 200 || few.status !== 200) broken(`the control failed: ${none.shown}, ${few.shown}`);
verdict(many.status !== 200 && `an issue whose notes are all hidden gets ${many.shown}: ${many.text?.slice(0, 200)}`);
