// A named shape's own filter fails on one row, which is another user's. A user who may not see that row learns which issue it is under, and
// which id it has, from a 400. Their own list with that relation fails too. The row's values are not revealed, and Postgres would fail alike.
//
// Promise: "A related row is visible only through its own named shape" (SECURITY.md), and "not even an error can reveal another row" (docs/queries.md).
// Trigger: the filter has a cast in one branch of an OR, and somebody else's row has a value that cannot be cast.
// Control: a hidden row on which the filter is false cannot be told from one that is absent.
// Cause: a row on which the shape's filter fails ends the query, rather than being hidden (journal/hidden-related-rows.md, "What is left").
import { application, broken, shape, sync, token, verdict } from './support.mjs';
const { node } = await application(
  `CREATE TABLE issues (id int PRIMARY KEY, owner text); INSERT INTO issues VALUES (1, 'ann'), (2, 'ann'), (3, 'ann');
  CREATE TABLE notes (id int PRIMARY KEY, issue_id int, author text, meta jsonb); CREATE INDEX ON notes (issue_id);
  INSERT INTO notes VALUES (2, 2, 'bob', '{"level": 9}'), (3, 3, 'bob', '{"level": "top"}')`,
  shape(
    'issues',
    'owner = $1',
    'sub',
    '[shapes.issues.relations]\nnotes = { shape = "notes", on = { id = "issue_id" } }',
  ) + shape('notes', "author = $1 OR (meta ->> 'level')::int <= 3"),
);
const ask = async (name, id, more) =>
  (await sync(node, `/v1/shapes/${name}`, { bearer: token('ann'), where: `id = ${id}`, ...more })).status;
const probe = async (id) => `${await ask('issues', id, { include: '{"notes":{}}' })} and ${await ask('notes', id)}`;
const [absent, hidden, failing] = [await probe(1), await probe(2), await probe(3)];
if (absent !== hidden) broken(`the control differs: ${absent}, ${hidden}`);
verdict(
  failing !== absent &&
    `an issue with its notes, and a note by its id, get ${failing} where a stranger's note exists, and ${absent} where none does`,
);
