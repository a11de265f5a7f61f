# Checking and changing the file of shapes

## The problem

`table = "isues"` started healthy. One application wrote its rule of access 16 times in 19 shapes. During a rolling change a client got 19 refetches in 10 s, and a new shape gave 404 on four requests of six.

## Planning with no user

A NULL for each value binds in any type, but the planner then reads nothing, and so cannot say what would scan. A parameter with no value now gets an example when the binder gives it a type.
An example can fail where a real value would not, as in `split_part($1, '|', 2)::int`. Such a shape is reported as unchecked.

## What stops a start

| option | verdict |
|---|---|
| Any shape that cannot be served | A migration that broke one shape would keep every restarted node down. Engines also start before their first migration, as our own tests of attacks do. |
| Nothing, with a warning | A typo would go on through a rolling deploy. |
| **A typo in a file that is known to be new** | An empty disk cannot tell whether its file is new, so it only warns, unless the engine is not yet in the database. |

## Named subqueries

They are written out as text when the file is read, with the parser's own lexer. So a file that is tidied by them keeps its plans, and keeps its handles if the text comes out the same. Each has its own `params`, since sharing the caller's `$1` would let a `request` take a claim's place.

## One position

Only the last was built.

| option | verdict |
|---|---|
| An HTTP call with the secret | `--named-shapes-only` promises that the secret reads no rows. |
| Watch the file | A file that is cut off after `table = …` is valid, and opens the table. Only `dev` watches. |
| The catalog has *the* shapes | Nodes for customers would begin to serve the file for staff. A node that crashed with an old file would undo a tightening. |
| **The catalog says which file replaced which** | An old file leads to the newest, and an unrelated one is left alone. |

A version's number is the greater of the clock and its predecessor's plus one. The clock matters only for a node that restarts with a changed file after it has missed a change. If it is behind by more than the time between the two, the node serves the log's version and warns.

Streams could have ended by a flag that each one watches, as for a drain. That costs a waker for each client, and a delivery can overtake it. Instead a subscription knows its named shape, and `change_catalog` sends its clients away, as it does for a new incarnation.
That comes before any later event is delivered, on edges too.

## Metrics

A delivery adds to two counters of its shape, with no locked instruction, and one in 64 reads the clock. A copy of that code took 1.2 ns for each delivery in a loop with warm caches. We did not time it in a node. Each turn of the engine reads the clock twice more. Time is known only by plan, so shapes that share a plan are charged equal parts. The writer's turns are not counted while workers run beside it.

## Importing policies

Policies and function bodies are given to Postgres as the body of a temporary function, and read back with `pg_get_function_sqlbody`. That resolves names by the function's own `search_path`, and qualifies every column, so the rewriting needs only tokens and parentheses.
Whatever it does not know is left for the planner to refuse. Functions are written out only on import: the catalog check does not watch `pg_proc`, and we did not want to add to it.

## Changed tests

`UNION` after `IN` was in the list of refusals. That case is now refused for its missing `FROM`, and a `UNION` that is used as one value was added.
