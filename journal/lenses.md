# Lenses: narrowed queries without a subscription

[The new path](new-path.md) says why a narrowed query is derived from its scope, and why each feed pulls. This entry has the decisions inside [the lens](../crates/lens/src/lib.rs) and [its use](../crates/serve/src/narrowing.rs).

## The same stream both ways

A lens gives the pages and events of the query's own subscription, in the same order and under the same handle. So a client can move between a node that derives its query and one that does not, and a lens can give up between any two transactions.

That costs one thing. A stream is ordered by the groups of the query's *own* access path, which may not be the scope's. `Home` in `fit.rs` has the three cases in which the group can be told, and any other gives up. A new order for derived queries would have been simpler, but every saved cursor of a first sync would have named another place.

## What a window keeps

| option | bytes for a window of 50 | a change inside it |
|---|--:|---|
| Only the fence, as the engine's windows do | about 100 | reads the window, to learn which row is last |
| Whole rows | about 10,000 | no read |
| **The rows' order columns and keys, packed** | about 1,500 | no read, unless a row leaves a full window |

The sizes are estimates for Kestrel's tasks. A reader that needs deleted rows whole, as with `replica=full`, keeps whole rows. The memory is charged to the account, and a window that is refused its charge reads again when a row next passes its filter.

## When a query gets a subscription of its own

`sharedview_narrowed_queries_total` has each reason.

| reason | why |
|---|---|
| `related_rows` | No lens is built for them yet. |
| `time` | A filter with `now()` changes its answer when no row changes. |
| `scan` | The scope would hear of every change to the table. |
| `own_key` | The client's filter has a selective key, and the scope is absent or crowded. One task's comments would otherwise start a scope of all that the user may see. |
| `popular` | Eight clients of a scope with over 256 have the same query. One subscription then costs less than their lenses. |
| `many_groups` | The scope has over 4,096 groups, a quarter of one turn's work. The engine's summaries and tallies serve such users better than a merge of their groups. The node remembers the scope for 20 minutes. |
| `many_rows` | An aggregate, or a result that must be sorted in memory, needs over eight pages. |
| `row_failed`, `scope_failed` | Only the engine knows whether the client must refetch or is refused. |
| `other_paths` | The order of the stream cannot be told, as above. |

The numbers 8, 256 and 4,096 are guesses, and no other values were measured.

## What went wrong

- **A row came twice in a window.** A row that is in several of the scope's groups comes once for each, and the lens removed equal neighbours. After a column is added, two copies of one version can differ in that column. Seed 145 of the simulation's `screens` found it, as the only failure of the first 150. Copies are now compared by their order columns, which include the key.
- **A first sync's page ended after eight reads,** however few rows had passed. A protocol test that expected one response showed it. Hidden rows count among those reads, so the cut would have told a user how many there are. A page now ends only when it is full.
- **A lens crossed every transaction of over one page,** which can cost sixteen times as much as reading it. It now reads four pages first. This and a bound on the work of one step came from reading that test, and were a wrong guess at its failure.
- **Each lens of a resumed channel caught its scope up separately.** Their requests reach the driver together, so equal ones now share one answer.

Three planted bugs, `lens-*`, show that the simulation sees a lens's mistakes.

## Not done

- Nodes behind edges derive nothing, because an edge of the old kind asks for a tail by its query.
- Every lens of a scope tests each of its changes. Nothing indexes lenses by their keys, so a crowded scope with many different filters costs their product.
- A scope still works out a very large move, though its lenses cross it with two reads.
- A scope reads every queryable column, so wide ones are not omitted from the log.
- `explain` does not say whether a query is derived.
