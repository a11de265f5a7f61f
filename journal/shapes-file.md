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

A version's number is the greater of the clock and its predecessor's plus one. The clock matters only for a node that restarts with a changed file after it has missed a change. If it is behind by more than the time between the two, the node serves the log's version and warns. [The numbers alone were not enough](#second-reading).

Streams could have ended by a flag that each one watches, as for a drain. That costs a waker for each client, and a delivery can overtake it. Instead a subscription knows its named shape, and `change_catalog` sends its clients away, as it does for a new incarnation.
That comes before any later event is delivered, on edges too.

## Metrics

A delivery adds to two counters of its shape, with no locked instruction, and one in 64 reads the clock. A copy of that code took 1.2 ns for each delivery in a loop with warm caches. We did not time it in a node. Each turn of the engine reads the clock twice more. Time is known only by plan, so shapes that share a plan are charged equal parts. The writer's turns are not counted while workers run beside it.

## Importing policies

Policies and function bodies are given to Postgres as the body of a temporary function, and read back with `pg_get_function_sqlbody`. That resolves names by the function's own `search_path`, and qualifies every column, so the rewriting needs only tokens and parentheses.
Whatever it does not know is left for the planner to refuse. Functions are written out only on import: the catalog check does not watch `pg_proc`, and we did not want to add to it.

## Changed tests

`UNION` after `IN` was in the list of refusals. That case is now refused for its missing `FROM`, and a `UNION` that is used as one value was added.

## Second reading

A model that wrote none of this tried to break it, and [unique keys](unique-keys.md), `citext` and `UNION`. Each bug has a test. The three about the order of changes were found by reading, and the others were first seen on the unrepaired build.

| bug | fix |
|---|---|
| The import read a function's tables in `public`, where Postgres inherits the caller's `search_path`, or takes `"$user"` for the function's owner. | It tracks the path and the role. Where the path is unknown it tries each that is configured, and leaves the table out if they differ. |
| It took any `auth.role()` for Supabase's, even one that reads a table. | Only a body that does nothing but read the claim counts. Any other is written out. |
| It gave rows where Postgres gives an error: for a function or a column that the role may not use, and for a name that PL/pgSQL finds ambiguous. | Those tables are left out. |
| A deploy of file B that reached a node after B had been replaced by C undid C everywhere, since its number was the greater. | A version loses to one that has replaced its file and that it has not heard of. A rollback has heard of what it undoes, so it still works. |
| A proposal that lost was not recorded, so its node went on serving it with no warning. | The winner records the loser's files. |
| A standby that took over in a new epoch served the shapes that it had started with. | It reads the data directory's record when it gets the lock. |
| `char(n) IN (SELECT text … UNION SELECT varchar …)` gave other rows than Postgres, which gives both branches the first one's type. | It is refused. |
| A file with a character that the database's encoding lacks never came into force. | The event is written in ASCII. |
| A `request` called `select` or `group_by` worked in `2b732361`, and now got a 400. | A name that a shape declares stays its own. |
| The log of refusals had the values in `select` and `include`. | They are cut out as for `where`. |

Leaving out every function whose names also exist in some other schema would have been simpler. But Supabase has `auth.users`, and many applications have `public.users`.

These guesses were wrong:

- *The import's rewriting captures names, or loses a restrictive policy or a NULL.* Of 73 awkward policies, 43 were imported. A running node gave three users Postgres's rows for 39 of them, and refused the other four for a claim that was missing or of the wrong kind.
- *`citext` and `inet` differ from Postgres in some locale or spelling.* About 960 answers were compared in four locales. Apart from the `UNION` above, only ties on a `citext` key differed, as [is documented](../docs/queries.md#windows).
- *A duplicate gets through if it is in the transaction that drops the index.* Plain shapes, windows, counts and related rows all ended first.
- *What `2b732361` stored no longer opens.* A client resumed across the upgrade, a change of shapes and a kill, with no refetch.
- *The database's owner can write a change of shapes to the log.* It may not call the functions.

A `citext` column still cannot be matched with a subquery's. A view's output must be a plain key, and `lower()` can fail on a row.

## Second reading of the order of versions

`cccf9f44` changed a test's case from "d replaces c" to "d replaces a". Another reader judged that right: a file that knows of the one in force must win, and the new case is a true tie. But nothing then tested the first rule, nor a rollback, so both were added.

One looser rule can still come back. If A is replaced by B and rolled back, a deploy of B that arrives afterwards wins, since it looks just like a second try. Every node whose own file is A then warns, so the guess that it would go unnoticed was wrong.

## A path that no catalog shows

A connection can set its own `search_path`, as applications with a schema for each tenant do. The import tried only the configured paths, and so read such a function's tables in `public`.
It now also tries each schema that the role may use in first place, with all the others behind it, and stops at the first reading that differs. That is less strict than the rule which the second reading turned down: a reading that Postgres rejects, as for a column that `auth.users` lacks, does not count.

Trying every schema made the import of 20 tables take 76 s in place of 0.8 s, in a database with 300 schemas. So it tries only those that have an operator, or a name that is a word of the function's body, which takes 1.0 s. Each is one run on a busy machine, and only the 0.8 s is of a release build.

## A late deploy after a rollback

A node that restarts with B, after A, B and A, has the same file, record and log whether the deploy is late or is a second try. To let no restart bring back a known file would ignore the second try, which may be a tightening. Only a revision number in the file could tell them apart.
To outlive the loss of every disk, the version would have to be kept in Postgres. We have not built that.

A file may now have a `revision`, which orders two related versions before anything else does. Equal revisions are ordered as before, so that a tightening is not lost because someone forgot to raise the number.

| option | verdict |
|---|---|
| Order files by their time of modification | A copy, a checkout or an image's build resets it. |
| Require a revision | The files of `2b732361` have none. |
| One highest revision for the whole cluster | Nodes for customers would take the file for staff. |
| **The higher revision wins among related files** | Chosen. It still cannot place a file that the log has never seen, on a node with an empty disk. |

It was not enough to compare revisions in the log. A node that had been away would have served its late file until its own proposal had come back as the loser. It now looks for a related version with a higher revision before each answer, and logs its own only so that any stream which began under it ends.
