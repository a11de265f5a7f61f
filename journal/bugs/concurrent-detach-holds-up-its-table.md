# A table was refused while a partition was detached concurrently (two cases are open)

## How it showed

At `5cf9383`, the campaign's seed 970121 had 50 `Refused`, for under 0.3 s each time. The check's script `detach.mjs`, which is in [its record](../results/promises/5cf9383.txt), then kept a reader open for 8 s.
A change to the other partition took 8.1 s, and its client had 66 refusals. It ended with the right rows, and another table was not held up.

## Cause

`DETACH PARTITION CONCURRENTLY` marks the partition's link as pending in a first transaction, waits for every transaction that is using the table, and removes the link in a second one.
The table leaves at the first, and `publish` in `joining.sql` refused it until the second. It did so at `6a90f99` too.

## Fix

The table still leaves at the first transaction, and may now join again at once. The new parts are in `detaching.sql`.

- **The partition stays a member.** So every check of the catalog still watches its link, and the end of the detach is found like any other removal. A join notes which links are pending, and any other makes the table leave.
- **Reads leave it out,** since their snapshots are newer than the mark. A read from before is thrown away, since its table has left.
- **The stream has to be made to leave it out.** A walsender remembers under which table it publishes a partition, and the mark does not make it forget. With only the refusal taken away, writes to the partition reached the table's clients.
  So the join makes walsenders forget every relation. It adds one of the engine's tables to the publication of events and drops it again, for Postgres 15, and grants the engine's schema to its owner, for later versions.
- **A write from before the mark** would be streamed as the table's, and would make the walsender remember again. A join waits for such writers, and starts again if a link has become pending since it listed them.
  Once walsenders have forgotten, it waits for writers a second time, since part of a large transaction may have been streamed before.
  Later writes, whether direct or through an old snapshot, are neither streamed nor read. A row that such a write moves in or out is an insert or a delete.
- **A join does not wait for the detach itself,** while its last transaction or a `FINALIZE` waits for a reader.
- **The partition is not prepared,** since Postgres refuses to alter it.

## Cost

The table's clients refetch twice if they come back before the detach ends. Some commands on the pending partition cost them a needless refetch, such as a `TRUNCATE` without event triggers.
At such a join every walsender of the database describes its relations again, as after any grant on a schema. The join takes about 0.1 s longer. The schema has two more columns.

## What is open

**A join waits for the table's open writers,** so the table is refused until they end. The stream does not say which partition a change was to, so the changes of one that wrote to the detached partition cannot be left out.
Writers of other partitions are waited for too, as at any join.

**Postgres crashes** if it decodes a write to a pending partition for a publication `FOR ALL TABLES` with `publish_via_partition_root`, unless it still remembers that partition. That was seen with psql alone, on 15.18 and 18.7.
The join would make it forget, so a database that has such a publication keeps the refusal. The engine makes none itself. [The crash has its own page.](pending-partition-crashes-postgres.md)

## Tests

[`detaching.rs`](../../crates/postgres/tests/source/detaching.rs) has these cases as a superuser, as an owner without event triggers and as a role that owns nothing, with sub-partitions, `FINALIZE`, a new leader and attaching again.
Three of its tests get the partition's changes if the walsender is not made to forget. Each open case has one that is expected to fail. `partitions` in `migrations.rs` asserted the refusal, and now asserts the join.

## Second reading

**The fix gave a wrong answer.** The walsender sends a transaction of over 4 MB while it is open. One that wrote to the pending partition after the join had listed its writers, and before the walsender forgot, was sent as the table's.
If it committed after the join, clients got thousands of rows that the table did not have, and kept them. That showed with and without event triggers, for a sub-partition, and for a prepared transaction.
Forgetting is now a step of its own, after which the join lists the writers again. A join that listed them before that step starts again too.
`a_join_waits_for_a_write_to_the_partition_that_was_streamed_while_it_waited` gets 676 of the partition's changes without that.

These held, with real processes judged against Postgres: a killed engine, a killed walsender, a detach while the engine is down, a `FINALIZE` at five moments of the join, a second detach after the first,
and a publication that also names the partition or its schema. A promotion, and the locks that `writers` leaves out, were only read. A write always holds a lock that still counts.
`partitions` is as strict as it was: it asserted the refusal that was the bug, and now asserts the join.

## Third reading

The second wait was only read, and nothing was found. A new detach makes the table's rows in `followed` anew, so `refreshed_by` cannot be left from an earlier one. A join that overlaps another's refresh sees its versions change, and lists the writers again.

## What the independent check found

The fix had made `writers` quadratic in the number of locks. While any transaction held 1,000 savepoints that had written, each join took 6 s, and with 3,000 over 50 s. It now computes each list once, and takes under 10 ms.
`listing_a_tables_writers_does_no_work_for_each_lock` counts its calls.
