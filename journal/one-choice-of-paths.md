# A scope and its queries make one choice of access paths

## The problem

A lens reads its scope's groups, but must send rows in the order of its query's own access paths, since the handle names those and a client can change to the query's own subscription at any page. At `abec9e5b` the two plans were made apart, and by different rules: a query with a client's filter ranked claims first, and a scope went by cost. `Lens::bind` then looked at the two lists of paths and guessed whether they agreed. That gave [rows in another order than the cursor's](bugs/lens-pages-in-another-order.md), and [rows that were read twice](bugs/lens-reads-a-row-twice.md).

## Options

| option | outcome |
|---|---|
| Compare the two plans' keys in `bind`, and give up if they differ | Right, but the rival shapes would stop being derived, and `bind` would have to repeat the planner's rule for leaving out keys. Not built. |
| Let a query with an `OR` or an array have exactly its scope's keys | The check is then plain equality. But the own subscription of `team = ANY ($1) OR owner = $2`, narrowed to one team, would read every team, and ordinary handles would change. Not built. |
| Let a scope break only ties by claims | It fixes the two known forms and changes the least. A scope would still read `NOT done` for all tenants where its queries read by the claim, and those queries would still not be derived. Not built. |
| Plan the scope and **every** narrowed query with claims first | Built first. Together with a looser rule for versions, it changed the recorded streams of 34 of the 500 workloads of `screens`. Many had `NOT done AND EXISTS (…)`, where a window with no filter got other paths and so another handle. |
| **Plan the scope as a query with a filter is planned, and leave the queries alone** | Chosen. No query's paths change, and all 500 recorded streams stay the same. |

## The rule

- The scope and a query with a filter run the same choice over the shape's conditions. The client's filter can then leave out keys that none of its rows has, or replace the path by one with a list, in which each row is in one group.
- The plan records which conditions gave its keys, as `Plan::found_by`. `bind` compares that one value. It differs only where the client's list has taken over, or where the two plans had other statistics or room for arrangements.
- Only a plain list has an order that depends on paths, and a plain list always has a filter. A window has its own order. An aggregate's changes are added up, so it is now derived whatever its paths are. It gives up only if it is asked to continue pages that its own subscription began on other paths. The code that sorted its rows for that case is deleted.
- Whether a row can come twice is a property of what is read, and not of the query. `Reach::has_copies` is set whenever those are the groups of a scope with several paths or an array.
- A lens reads groups that are not its scope's only for a key of the client's.

## Who must refetch

A plan's version may not depend on statistics, or an `ANALYZE` would cause refetches. So `paths/rivals.rs` goes by the filter's form. A query gets a new version if it has a client's filter and no window, its shape has an `OR` or reads an array or `jsonb`, and either

- the shape also has a subquery on a column that the shape or the client lists, or
- two conditions of one `AND` that are not negations read the same column, and the shape has both a claim and a key that is none.

An `OR` whose other sides are false for the user counts as its one side, since it is planned as that. [The rule first missed this](bugs/wrong-count-outlasts-the-upgrade.md).

The first attempts gave `(a = $1 AND a = $2) OR …` and `(a = $1 AND a <> $2) OR …` a new version for nothing. The recorded streams showed both.

## Checking it

A debug build can [ask each page and each run of events again](../crates/serve/src/subscription/audit.rs) of the query's own subscription, and asserts that the messages are made of the same bytes in the same order. An aggregate's messages depend on where its pages end, so their sums are compared, apart from the listed values of a `min` or `max`.

It is not on in every debug build. The second subscription doubles a query's reads and memory, and many tests count exactly those. `SV_AUDIT_LENSES` turns it on, and the simulation's `audit` test runs with it.

## What it costs

- A scope whose claim is less selective than a constant of its shape now reads the claim's groups. Its filtered queries' own subscriptions always did. Such a scope may need one new arrangement after the upgrade.
- A list that has a key of its own, on a scope with overlapping groups, asks the views about each row that it reads.
