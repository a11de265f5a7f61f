# Filters by a related row

## The problem

"Tasks with this label" is in every tracker, and a client could not ask for it. The operator had to write a shape for each such filter, and a filter that the user composes needed a proxy with the permissions written again.

## What a client's subquery becomes

Only the last was built.

| option | why not |
|---|---|
| The client's text is joined to the shapes' filters | A client's condition would be tested on hidden rows, and its constants could become keys. Those are the two rules of narrowing. |
| A lens looks up each parent's related rows, as it does [for `include`](related-lenses.md) | A rare label would read a group for every task that the user sees, and then watch them all. |
| **Each subquery is the named shape's own filter, with the client's conditions under an `Op::Narrowing`** | Chosen. Every select already tested such a conjunct last, and chose no key from it. So the engine did not change at all: views, moves, windows and aggregates take it as any other subquery. |

The client's filter is bound by the ordinary binder, against tables that have only the columns which each shape lets it name. [`permit`](../crates/query/src/joins.rs) then checks each bound subquery's columns against the declared relations. So `IN`, `EXISTS`, `JOIN` and `UNION` needed no rule of their own, and a hidden column gives the error of one that does not exist.

The side with the socket only lexes the filter, to know which shapes to send with it. It sends those to which a relation leads, so an unknown shape and an unrelated one get the same error.

## Join tables

A join table's permission is usually its parent's: `task_id IN (SELECT id FROM tasks WHERE …)`. That needs a view for each task that the user sees, which is a million in the demo.

| option | |
|---|---|
| Drop that condition, since the parent has passed it, and read by the client's key | The time would tell any user how many rows a label has in other tenants. |
| Drop it, and scan the table if statistics say that it is small | A plan's version covers its filter, so new statistics would cause refetches. |
| **Drop it, and read by the key, if the operator lists that column in `lookup_columns`** | Chosen. It is the rule that a client's own keys already have. |

The subquery then has rows that the user may not see. So this is done only if the client's conditions are plain comparisons, which cannot fail, and not under `NOT IN`, where a hidden NULL would show.

## What is left

- Without `lookup_columns`, such a join table still takes a view for each parent.
- A client's subquery is never an access path, so a window with a rare label tests all the user's rows. In the demo, a debug build on a busy machine took 8 to 13 s to open a board by label over half a million tasks, and 24 s to join a team.
- The query is a subscription of its own, and is planned for each set of values, since no recipe is made.
- A user is charged 128 KiB of `filter_bytes_per_user` for each shape that a filter names, whatever its views take. `--view-bytes` bounds those for the node.
- A costly condition inside a subquery is tested on all the related rows of one parent with no pause, up to the engine's limit of about a second.

## A review

A second model, which wrote none of this, read it and ran filters that fail on every hidden version of a row, while rows and memberships moved. It found no hidden row and no wrong answer, but two ways for one user to get others refused:

- **A relation's columns could be repeated,** as in `(org, id, id) IN (SELECT org, issue, issue …)`, since they were compared as sets. Each spelling was another arrangement, so 63 queries used up the table's 64. A repeat is now refused. The columns' order is still free, so a relation of three columns can take six.
- **Each choice of columns has views of its own.** Over 10,000 related rows of 1 KB, a query took 12 MB, and 23 of them filled `--view-bytes` of 256 MiB. That is not fixed.

## Tests

The engine's random test writes its predicates as clients' filters, with windows, aggregates, relations and shrunk thresholds. [Protocol tests](../crates/sharedview/tests/protocol/attacks/related_filters.rs) compare random filters with Postgres while rows and memberships move. Dropping the permission, or taking any permission for implied, fails them. A support desk's 25 queries over 350,000 rows went from 13 that are served as written to 16, after one more relation was declared.
