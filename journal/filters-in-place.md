# Filters that are tested in place

A search among 75,000 rows took 28 to 36 ms of CPU, although the row cache had every row. Each row was decoded, cloned, sorted and then interpreted. Under a permission with a role in it, it also went to the engine. [A second application](../tools/benchmarks/sweep/README.md#the-freight-firm), a freight firm, was written to find such gaps through the TypeScript client.

## What was chosen

| option | why not |
|---|---|
| An index of trigrams for each cached group | The fastest search, but every commit pays for it, and it helps no other filter. Not built. |
| Keep each search's result for other users | Users seldom type the same term. |
| Send searches to Postgres | Its answer has no position, and the load is the customer's. |
| **[Prepare the filter](../crates/expr/src/prepared.rs), and test rows as they are encoded** | Chosen. The cached rows are what all users share. |

A prepared test gives true, false or no verdict. With no verdict the interpreter decides, so only the common cases had to be written. A `LIKE` becomes a search of bytes, and a test of an array or of `jsonb` first asks whether the value is mentioned at all. The cache sifts before it sorts. A read in order that finds few rows changes to one pass over the group.

**A permission is a filter too.** At one position, a role's `EXISTS` is a constant and a short subquery is a list. So [`Plan::permission`](../crates/query/src/scope.rs) turns a scope's rule into a filter of rows, and the lens needs no view for any row. Users behind the same roles share tallies. A client's `IN` over a related shape becomes a list in the same way, if it has at most 512 values.

The client's filter is tested only on rows that the permission has passed, and hidden rows all have one hash in the cache's indexes. So the time of a read does not tell whether a hidden row matches.

## What it gained

The freight firm with 100,000 consignments, in ms of CPU for each query. Each build ran once, on a machine with a load of about 100 on 32 cores. Every answer equalled Postgres's.

| | before | after |
|---|--:|--:|
| a rare stage | 21 | 2.3 |
| one customer's rows | 38 | 3.7 |
| a search of two columns | 39 | 16 |
| a tag in an array | 225 | 11 |
| a field of `jsonb` | 166 | 11 |
| a sum of invoices | 36 | 2.2 |
| the grant of a depot | 313 | 39 |
| the loss of a role | 209 | 4.6 |

"Before" already had the prepared `LIKE`. `4bf6f264` took 2,052 ms for the rare stage, and its run was stopped there. In the support desk with 150,000 rows, a search went from 36 to 4.5 ms.

In the demo, the label board opens in 0.1 to 0.2 s. With a search open, joining or leaving the large team takes 33 to 66 ms, where it took 9 s.

## What is left

- **A small firm's first screen gained nothing:** 24 ms, and 22 ms in `4bf6f264`. About 30% of it was the client's, which sent each first query over HTTP and then resumed it on the channel.
- With the label board open, joining the demo's large team takes 1.1 to 1.6 s. Its count reads all 250,000 moved rows.
- A lens now takes 16,384 groups, where it took 4,096. That bound was moved and not removed, and a scope of that size was not timed.
