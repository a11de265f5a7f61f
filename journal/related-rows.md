# Related rows

## The problem

A list could not show its assignees or labels. A second query with a subquery pulls the large table into views, and cannot follow a `LIMIT`. The engine's part landed in `5911f8b0`, and the protocol and the client in `f3f59b9d`.

## Where it goes

Only the last was built. The costs of the others are estimates.

| option | verdict |
|---|---|
| An operator around the parent's, as [the seams](seams.md#plan) planned | A changed child, and a flip in the child's own permission, would each need a route, a barrier and a kind of move, both in live delivery and in cohorts. |
| No state at all: a changed child looks up its parents | Every write to the child's table would read the store, and so Postgres, to learn that nobody has its parent. |
| An ordinary subscription for each relation and key | It needs no change to the engine, but a window of 50 would take over 200 KiB. |
| One for each relation, with the keys as a list | Each parent that enters costs a plan and two reads for each subscriber. |
| A second small engine, with a cache of its own | It would load a team's 50,000 projects again, to test the related shape's filter. |
| **A stage after the engine's effects, whose groups are views** | It knows the rest of the engine only by its inputs and effects, so it works on any operator, and a first sync, a catch-up and live delivery are one loop. Views already have versions, shared loads, history and a bound. |

**It keeps more for a subscriber than a position and a fence:** a count for each key that the result refers to, and a place in the index of watchers. No row is copied, the counts can be worked out again at any position, and they have a bound.
A window of 50 with three relations raised the process's memory by 20 KiB for each subscription, the window's own included. Subscriptions with equal rows [now share the counts](parties.md).

## What differs from the seams

- **Relations are sets, and have no weights.** The stage has the counts anyway, so it sends a row once and deletes it with its last parent. With weights, an assignee of 50 rows is sent 50 times. A relation is then an ordinary result to the client, its stores, its tabs and the checker.
- **`Progress` has no relation.** Each relation is one group in the stream's order, with one of the last 32 arrangement ids. So tails, edges and channels did not change.
- **A first sync wraps each row with its relation's number,** so pages, their memory and the edge's calls did not change either.
- **A relation has a whole `Plan`,** made by the usual planner, whose access path is then replaced. So a client's filter on it has the rules of narrowing for free.
- **The relations' schemas are in a control message.** In a header, a few wide tables would pass nginx's 4 KiB.
- **A first sync sends each part of the query's rows with the related rows that it adds.** Skipping a smaller window's rows then skips just what its client has, so `grow` needed only a cursor.

## A related shape's subqueries

A probe needs every view that a subscription reaches. For `issue_id IN (SELECT id FROM issues WHERE …)` those are all the user's issues. So the stage has an evaluator of its own, which notes the views that it misses and tries again.

| the subquery | what is read |
|---|---|
| is the parent's own filter | Nothing. |
| selects a primary key, and the outer query has no such views | That one row. |
| any other | Its usual views, which the outer query mostly has loaded. |

I first built only the last two, and guessed that one lookup would be cheap enough. But any flip has all of a subscription's groups looked up again, and a task that changes its project is such a flip.

## Cost

The engine alone, by `cargo bench -p sv-engine --bench steps`: 2,000 members of one team have its newest 50 tasks, with an assignee, two taggings and their labels. It is one run of each, without LTO, on a machine with three times as much work as cores.
The last column also has two small changes that save allocations, which were not timed apart.

| µs for each subscriber | no relations | before `0ba3760c` | with the parent's filter skipped |
|---|--:|--:|--:|
| planning, a first sync and going live | 75 to 130 | 630 | 450 |
| a task changes its project | 2.0 to 2.8 | 97 | 2.9 |
| an assignee changes | | 2.5 | 2.1 |
| a label changes | | 1.1 | 1.0 |
| a task is added, which is 2 events or 8 | 1.2 | 22 | 9.9 |
| all are replaced, which is 100 events or 400 | 2.4 | 450 | 170 |

The last row is the worst gap. Plain windows copy a twin, and each follower works out its own 300 rows. Its profile has no hot spot, so only sharing the outcome would help.

One process with every role, Postgres and the real client, just after `0ba3760c`, on the same busy machine. The team has 50,000 projects and 5,000 members, and the table 200,000 tasks. These are the process's CPU time, from one run each.

| | plain | with relations | aim |
|---|--:|--:|--:|
| first result, for a user whose teams are in memory | 0.57 ms | 0.81 ms, and no fill | 5 ms |
| the same while the node is still warming up | 2.5 ms | 1.7 ms | |
| a title changes, for each of 200 WebSockets | 19 µs | 21 µs | |
| an assignee or a label changes | | 22 µs | 38 µs |
| a task is added, with two taggings | 31 µs | 54 µs | |
| 19,000 tasks with no limit, and 42,000 related rows | 120 ms | 450 ms, or 650 cold | |

A new parent waits for a fill of its empty groups. Each page of a long first sync counts the references of all the rows before it, which the limit of 100,000 rows keeps tolerable.

## What went wrong

- A relation's limit must stay its last constant, and I had appended a list after it.
- When the index of watchers was nearly full, a request fitted and the live follower did not, so a client would have caught up for ever. The test of the bound showed it.
- Counting the watchers showed that a view of two relations was removed twice. That had been harmless.
- `Params` grew by 16 bytes for every subscription, which a test of the planner forbids. The relations' constants are now behind its one pointer.

## Tests

The engine's random test and a third of the simulation's seeds have random relations, though not on the simulation's channels. The checker judges each relation of a stream through an edge while nodes die, and the client's test compares every nested state with Postgres's JSON.
The random test catches each of seven planted bugs, the rarest at 7 seeds of 200. No test was loosened or deleted. Those seeds of the simulation have four more clients, and so another schedule than before.
