# Notices of writes to the catalog

**The problem.** [The look before each batch](catalog-check.md) still read three whole catalogs, and joining 1,000 tables took 93 s. And it could say only that a migration had happened, not where in the log. So without event triggers,
widening a `varchar` made the clients of every table refetch, and partitioned tables were refused.

## The walsender already knows

To build its snapshots, a walsender must know which transactions wrote to a catalog, even by hand. With `client_min_messages = debug2` it names each in a notice, just before the place of its commit. The stream stops there until the catalog has been checked.

- While nobody writes to a catalog, nothing is checked.
- If the transaction at which the stream stopped wrote every catalog row that differs, nobody saw the table in between, and the migration is as well known as if a trigger had announced it. Otherwise its table leaves.
- Every leader must put it at the same position. So Postgres keeps the snapshot of the last check, and each finding until the slot has passed it.

| option | why, or why not |
|---|---|
| Notices | Chosen for large schemas, and where there are no event triggers. |
| Notices always | The walsender then also sends a message for every commit, and it is the one process that cannot be scaled. Polling 32 relations costs it nothing. This was not measured at Kestrel's rate. |
| Polling always | It grows with the schema, and gives no position. It remains as the fallback. |
| `pgoutput`'s Relation messages | They come only with a later write, and look the same after `ALTER … TYPE … USING`. |

**The wording is not a contract**, so it fails closed. Each session writes to a catalog, and ends if that transaction comes through the stream unnamed. A server that sends no notices, or is newer than 18, is polled.

## What a second reading found

- **A partition that comes and goes** between two checks leaves nothing in the catalog. If it already had `REPLICA IDENTITY FULL`, as one that was once detached does, rows written to it reached clients and stayed. One transaction that attaches, writes and detaches was enough.
  The stream announces a partition before its first change, so the engine now asks whether it knew of that one, and begins an epoch if not. A read could see such a partition too, so it now ends by comparing the table's members with the known ones.
- **The monitor could describe a table just before a type changed**, and commit just after. The table then left for no reason. Such a description is now ignored, as a join's is.
- On a hosted server, **the doctor's SQL could not be run** by the administrator, who may not give away a publication. And on Cloud SQL the engine distrusted what the administrator had installed, since a group owns the database there.

## Joining

A check reads the rows that no invalidation covers, which is 21,000 rows and 6 to 14 ms with 4,000 partitions. Each join caused three checks: for preparing the table, for joining it, and for its reader's temporary function. The two that found nothing were each followed by a rest.

Now the engine's own transactions leave a note in Postgres, and the stream passes them. For a join it examines only that table. Remembering them in the leader would have been simpler, and wrong: the next leader would stop at one, and put a later migration before positions that had been broadcast.

These are from [the sweep's `schema` scenario](../tools/benchmarks/sweep/README.md), on a shared machine at a load average of 90 to 180. [Every run is kept](results/sweep/schema.txt).

| | 1,000 tables, as a superuser | as an owner | each of the first and last hundred, as a superuser |
|---|--:|--:|--:|
| three checks for each join | stopped at 530 | | about 150 ms |
| one check | 88 s | 98 s | 63 and 111 ms |
| only the table that joins | 61 s | the sweep timed out | 41 and 83 ms |

The targets were 60 s, a p99 within twice that of a small schema, and a median of 3 ms at 1,000 commits/s. **The first was missed**, and the last step has not been timed as an owner.
As a superuser the p99 went from 6.2 to 4.5 ms, and from 6.9 to 5.2. As an owner, in the one run that finished, it went from 4.1 to **35 ms, which is a miss**. That was just after the joins, so automatic `ANALYZE`s may have
caused checks, but that was not shown. With few tables the median was 2.0 to 2.1 ms as a superuser, who polls, and 0.8 ms as an owner.

**A join still grows with the schema.** It no longer reads the whole of Postgres's catalog. The likely cause is that the log carries the engine's whole catalog with each change to it, which was not profiled.

The first reconnection to use notices came after all 4,000 partitions had been prepared. Nothing was delivered for long enough that 1,554 requests were refused, presumably while the new walsender decoded those commands again. It now comes after the 33rd partition, and none were.

## What is left

- Every other write to a catalog holds the stream for a whole check. Beside 20 temporary tables a second, the p99 in the large schema was 21 to 92 ms, and in the worst run the median was 25 ms. One digest in place of 61 would take that scan only from 6.4 to 3.8 ms, so it was not built.
- An `ANALYZE` or a temporary table just before a migration makes that migration cost its whole table, since the check at the first already sees the second.
- The tested builds of Postgres 16 to 18 write the rows of all later columns when one is retyped, so a rewrite counts as changing those too.
