# What an on-demand collection owes its live queries

At `e2cbe868` the adapter for TanStack DB opened one query for each request of a live query, and passed on that query's promise. Five bugs came from that. This entry describes what replaced it.

## How TanStack DB behaves

We read versions 0.9.2 and 0.15.2, and `clients/typescript/test/live/collections.ts` runs on both.

- A live query publishes nothing while an ordered request is unanswered, and nothing more once one has been rejected.
- It takes no changes while any of its sources has failed, and keeps its rows.
- A join asks for the partners of a row only once it has that row, and publishes without waiting for them.

## Requests and queries

A request is now a need: a filter and an order, with a limit or a list of keys. All the needs with one filter and order share a supply, which opens what they lack and closes what they can do without. Whether a collection is ready is worked out afresh from those queries at each change, so no promise holds any state.

Keys are packed into queries of at most 6,000 characters. New keys take over the packs that are no larger than they are, as in a binary counter, so each is downloaded a logarithmic number of times.

A supply loads every row that passes its filter in three cases: a list has outgrown `--max-window-rows`, the keys would take over 200 queries, or a join is starved.

## Failures

Only the first request of a live query is ever rejected, and never a join's. Any other failure empties the collection and answers its requests at once. Until it has the rows of them all, its status is `error` after a refusal, and otherwise [`loading`](bugs/tanstack-is-ready-and-empty-before-it-fails.md).

## Joins

| way | verdict |
|---|---|
| Hold the parent's change back in the adapter | The join asks for its keys only when it gets that change. |
| Load the whole joined collection | It is exact and simple, but is no longer on demand. It remains as the last resort. |
| Truncate the joined collection, which makes live queries wait | By the code, every ordered list over it would then load all its rows. |
| **Tell only that join that its subscription is being reloaded** | Chosen. It rests on a property that TanStack DB does not document. |

A join waits for all keys but those that a guess has brought, which must be shown while the device is offline. If it keeps a commit waiting for longer than `patience` while the client is live, the joined collection is loading until the rows have come. If the connection breaks during the wait, the join stays at its last whole state. A guess then makes it publish what it has, as loading.

If each answer arrives with another new key, a join would never publish. It counts as starved after five answers and one second.

## What is left

- When a list loses its rows, TanStack DB 0.9.2 asks for every matching row, and by the code so does 0.15.2 if the collection has no index. The next user then loads them all.

## Second reading

Another model tried both versions against a real node: about forty filters and orders with several parsers, the React hook, effects, and random commits, users, pages and refetches under six kinds of live query. It compared every ready state with Postgres's history.

| find | outcome |
|---|---|
| [A slow refetch ended every effect](bugs/slow-refetch-ends-effects.md) | Fixed, except at a refusal |
| [React showed a ready and empty list](bugs/react-shows-a-ready-and-empty-list.md) | Fixed |
| [A ready join lacked its partners](bugs/ready-join-lacks-its-partners.md) | Fixed |
| [Ordinary filters were refused](bugs/ordinary-on-demand-filters-are-refused.md) | Fixed |
| [A locked table hides a revocation from PGlite](bugs/one-locked-table-hides-a-revocation-from-pglite.md) | Open |
| [Large numbers in JSON are rounded](bugs/large-numbers-in-json-are-rounded.md) | Fixed for whole numbers |

**The changed tests.** Giving the test under faults an infinite patience made it less strict, since it no longer held collections to their default. It is as it was again, and passes. The demo's check only gained a step. The test of writes closes its API after its last assertion, and is as strict. Two tests of collections now give their patience of 50 ms to the collection and not to the client, with the same assertions.

**Two failures on busy cores.** "Lists and joins follow the user" once found a live query ready and empty. Pausing the process after a sign-in repeats that for the join before its fix, and not after. A test in `narrowing.test.ts` waited in vain for a row, in a list that had no subscriber. TanStack DB empties such a list after 5 s, which we confirmed, and that wait began at about 3 s. The tests' live queries are now never collected. No assertion changed.

Collections with a store or several tabs were not tried. The placing of guesses was only read.
