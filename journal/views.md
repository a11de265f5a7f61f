# The structure of a view

## The problem

400,000 subscriptions have an inner query, half of them a different one for each user, and some reach 50,000
values. Nothing may be copied per subscriber, and each subscriber may be at its own position.

## Options

| | per subscription, on a 50,000-value view | |
|---|--:|---|
| A set of values for each distinct inner query | about 2 MB | Arithmetic, at the 43 bytes a value of the best map. Not built. |
| Differential dataflow's traces | | An earlier trial found probes 15 to 40 times slower than a map's, and holds that cannot cross threads. Not built. |
| The first design: unions by reference for keyed inner queries, and a stored, maintained set for the rest | | Dropped while it was being written. See below. |
| **One kind of view, per key, with every inner query a union by reference** | **620 bytes** if the inner queries are identical, **1,212** if each has its own user with three teams | Kept. |

The figures are heap bytes for 200,000 subscriptions with one client's feed each (`cargo bench -p sv-serve`), when it was first
built. They have since grown to 703 and 1,306.

## Why there is only one kind

The design had two. A stored set whose own filter has a subquery must read groups when that subquery flips, so
it can lag, so it needs its own `upper`, its own queue and its own way to catch up. That is a second copy of
the hardest part of the engine.

So a view keeps *supports* instead of results. For `SELECT c FROM t WHERE key = $1 AND priority > $2` it keeps
`(c, priority)` for each row of the key, and a probe applies `priority > $2`. The part of the filter that has no
parameter is applied once, on the way in. A view then depends on the log alone, all views are at one frontier,
and even this query is shared by everyone, whatever their `$2`. The price is that a probe may look at several
supports, and that a view holds rows which a literal would have excluded.

## What was borrowed from differential dataflow

The contract and not the structure: `since` and `upper` checked on every read, counted holds, and compaction paid
for a bounded amount at a time. Its logical compaction answers wrongly and silently below the frontier. Here such
a read is an error, which the reader meets by extending the view backwards.

## What building it taught

- **Keep the count as it is now, and what it was before each change.** With a base and forward changes, loading
  would have had to finish before following began. This way loading, following and extending backwards commute, so
  a view joins the log the moment it is first wanted, and the node needs no buffer of recent batches.
- **Reference counts were the wrong tool.** A user's view of teams would hold references to team views, and
  dropping it would cost as much as it is large. Routing already walks from a view to its subscriptions, so a sweep
  asks it whether anyone is left. Dropping a subscription took 2,660 ns on 50 values and 2,722 ns on 50,000,
  the sweep included.
- **A probe cannot see what is missing.** It finds views through the values that they hold, so an unloaded view
  looks like "no". Hence the separate *cover* step, and the check at routing time that a value which enters leads
  only to loaded views.
- **Live subscriptions need no holds.** History is kept for one lease anyway, and one comparison says whether
  compaction has overtaken a subscription. Only readers of the store take holds.

## Wrong guesses

- With leases of a second, the random test left some readers refused three times running. I blamed catch-up pages
  that made too many reads, and gave pages a time limit. That was worth having, but the cause was views that
  took longer to *load* than the lease. A lease is now renewed by each load that finishes.
- I expected a write that concerns nobody to cost the same at any size. It is 121 ns at 1,000 subscriptions and
  249 ns at 200,000. The work is one hash lookup throughout, and the table outgrows the cache.

With a reader stalled under 25,000 view changes a second, the heap stayed 75 MB above its start from 30 s to 300 s of
simulated time (`cargo bench -p sv-serve -- stalled`).

## Sharing can cost routing

At first one family held every user's teams. A profile of the `machine` load put 14% of a serve node's time in routing.
A write to one of the large team's projects walked to all of that team's members, to find that none was subscribed
by project: they are routed by assignee. So a write's cost grew with subscriptions that it did not concern.

Views at which routing a row *ends* now form a family of their own, and routing's share fell to 5%. An inner query that is
used both ways is stored twice, never more. What remains: if two plans are both routed through one team and have different
users, each walks past the other's, at one hash lookup a user.
