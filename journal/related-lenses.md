# Related rows as a lens

## The problem

One window in each of Kestrel's screens includes related rows. [Lenses](lenses.md) left each such query a subscription of its own in the engine, with a tail, a catch-up and [a follower](related-rows.md). At 2.5 to 3 ms an opening, those alone would take about 6 of the 13 cores, by estimate.

## Where a related row's permission comes from

A related shape has a filter of its own, which may have subqueries. A lens must test rows against it at any position, and must hear when an answer changes. Only the last option was built.

| option | why not |
|---|---|
| The related shape is a second scope, with a second source of events | A user who may see a million comments would hear them all. A shape with no key, such as Kestrel's projects, would be a scan. Each feed would merge two positions. |
| A second scope that only holds views, and answers `admits` | It needs a new kind of subscription, and a route from views to lenses. `issue_id IN (SELECT id FROM issues …)` would load all the user's issues, where the engine's follower reads one. |
| **The lens reads a subquery's groups like any others, and watches them** | Chosen. Related rows are then a function of the parents' keys and of some groups, so one index covers rows and permissions alike. The engine is not asked anything, and a feed still has one position. |

The price is that [subqueries](../crates/lens/src/related/permission.rs) are read again for each transaction that brings a related row, and that a change to one of their groups has all the lens's related rows read twice. So a lens gives up if they have over 2,048 rows. The planner has already removed the subqueries that a parent implies, and made those that select a primary key into lookups.

## How a lens hears of a change

| option | why not |
|---|---|
| It reads its groups' changes at every step | A step would cost 20 to 45 µs for 50 groups, by the row cache's figures, and nothing would wake an idle lens. |
| The index gives each lens the changes | Each lens needs a bounded queue. A resumed lens, a full queue and a key that is gained behind the frontier all need the read anyway. |
| **The index only says how far the groups may have changed** | Chosen. [It](../crates/serve/src/watches.rs) has a 32-bit hash for each group and lens, and each lens has a position and a 64-bit mask of hashes. A lens then reads the changes of the groups in its mask, by the same code whether it is live or resuming. |

The driver wakes the clients of the lens's scope, so a feed has no second thing to wait for. An update that leaves alone every column that any relation uses wakes nobody.

## What a lens keeps

It keeps a count for each key, and no related row. By the sizes of its types that is 50 bytes for each distinct key, with its place in the index, and about 200 for the lens. So Kestrel's ten projects take 0.7 KB, and 50 distinct keys take 2.7 KB, which misses the aim of 1.5.

- A change to the parents that makes no key enter or leave is an ordinary call, with no read. If one may, the window is put back as it was and the step is taken again with reads. Keeping the half-finished step would have saved that repetition, and given the feed a second position.
- A resumed lens cannot be wholly lazy, since it must know what to watch. It reads its parents, and only those related rows that are parents themselves or have a subquery.
- A limit for each parent is one ordered read of all the groups, for twice the rows that are wanted, and then one for each group that is still short. The first read also has the cache fetch all the groups together.

## Cost

`cargo bench -p sv-http --bench screens -- 100`, with every query changed to a window of 50 over a team's 400 tasks, and a table of eight comments for each task. It is one run of each, at `8567dc8c` with the two changes below, without link-time optimization, on a machine with three times as much work as cores. The figures are µs for each query, with the client's share and the first fills. *Engine* is the same build with `derives_narrowed_queries` off.

| each parent has | opening: lens | engine | resume on a new node: lens | engine | a row enters: lens | engine |
|---|--:|--:|--:|--:|--:|--:|
| no relation | 199 | 277 | 63 | 177 | 6 | 4 |
| one of ten projects | 390 | 344 | 249 | 269 | 14 | 5 |
| a row of its own | 506 | 539 | 283 | 224 | 30 | 5 |
| the same, behind a subquery | 383 | 475 | 263 | 336 | 45 | 7 |
| its last three comments | 764 | 1,129 | 231 | 475 | 45 | 8 |

**The aim of 250 µs for an opening is missed, and a change that brings a key costs a lens about six times what it costs the engine here.** This load is the engine's best case: a team's 240 windows have equal rows, so they are twins and [one party](parties.md), and the engine works each change out once. Lenses share nothing but the row cache. The profile is flat, with a fifth in allocation and copying. Sharing a step's outcome among lenses with the same keys is the next thing to try, and a load of unequal lists should be timed first.

No run has measured this change alone on Kestrel. A quarter of screens went from 13.0 to 9.1 cores between `f4f1414f` and `71c5cd49`, which also added resting lenses and paced links, and the first of those runs was on a noisy host.

Two later changes came from that run's profile and from reading, and were not timed. A resumed window was read twice, once for its keys and once for its first change, and the read for its keys was 9% of a takeover. An alert woke every query of the scope, and now wakes only those whose groups may have changed.

## Hidden rows

Nobody is charged for reading a related group, and a client's filter is not given to the store. A lens passes over any number of hidden related rows without giving up, so they cannot decide which way serves a query.

The rows of a *subquery* can. That shows only if the engine would then refuse the query, which it does once the visible rows before any limit take an eighth of `--view-bytes`, or the result has grown to 100,000 rows. A lens does not enforce those two limits, since it keeps no rows.

## The engine's way stays

It serves every query whose lens gives up, a shape that includes relations with no filter or window of its client's, and a relation that uses `now()`.

## What went wrong

`Row::agrees_with` needs its columns in ascending order, and the index gave it a relation's key before the others. So it took some updates for harmless. Seeds 36, 56 and 112 of the simulation's `screens` found that, as the only failures of the first 150.

## Tests

[A random test](../crates/serve/tests/serve/related.rs) compares every page and event of a lens with those of the engine, with transactions in parts, slow reads, resumes and readers that give up waiting. The simulation's `screens` catches all five bugs that are planted in this code. With `BUG=name` that test catches four, since only a channel takes changes without waiting.
