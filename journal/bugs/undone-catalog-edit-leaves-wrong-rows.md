# An edit of the catalog that was undone left wrong rows

A model's review of migrations at `e2cbe868` found this. Its script is `history/undone-catalog-edit-leaves-wrong-rows`.

## How it showed

A bulk load switched a table's indexes off in `pg_index`, loaded a key twice, deleted the duplicate and switched them on. Every client lost the row that Postgres had kept.
With `event_triggers = off`, a transaction replaced a type's output function, wrote a row and put the function back. Every client kept that value in hexadecimal.

## Cause

The check of the catalog did not read a primary key's row of `pg_index`. With event triggers, it compared an output function's definition, and not the version of its row.

## Fix

The check now remembers the index that enforces the key in each table and partition. The table is in doubt, and its clients refetch, if that index is off, was off, or has a new row that says the same as the old.
A table does not join while the index is off. One that has been in doubt for its index is scanned for duplicates whenever it joins again, and the scan reads the table itself, since the index may lack rows.

A baseline now has the version of each output function's row, so a change that no trigger announced makes every client refetch, as any other does.

We did not put the index in the baseline. `CLUSTER` and `REINDEX CONCURRENTLY` fire no trigger, so they would have ended the epoch or left the baseline blind.

## Cost

A check of a large schema also reads `pg_index`. A table's clients refetch if it is clustered on another index and then on its key again between two checks.

## An index that is replaced during an outage

A load with the index off, and then `REINDEX CONCURRENTLY`, still went unnoticed if the engine was down. No visible row leads to the old index's versions, so nothing tells this from the rebuild alone. A new leader therefore puts a table in doubt if the index of its key is another than at the last check (`doubt_replaced_key_indexes`, in version 38 of the SQL).

The cost is that a harmless rebuild during an outage makes that table's clients refetch, or every client with `--poll-catalog` or after a promotion. One under a running leader is still free.

## An index that is replaced while the check is late

At `4bf6f264` the same went unnoticed if the leader stayed connected, but the load and the whole rebuild fell between two of its checks. A check now doubts a replaced index if it had to wait for the engine's tables, or if what it is about to judge may have committed over 3 s ago.

The stream gives no time for a transaction that changes no synced row. So the monitor's reading of the WAL's end, once a second, bounds it: whatever is after that position committed after that reading. The session's last check is a bound too, which matters when thousands of partitions slow the monitor. A limit of 1 s was the plan, but the readings alone can be older than that.

We considered a rule with no clock: doubt the index if an unchecked write to the catalog comes before the rebuild's first transaction. By reading, `REINDEX SCHEMA CONCURRENTLY` would then make most small tables refetch, so it was not built.

The first version failed its test in 4 runs of 12 on busy cores. We guessed that the test raced the check, and made it wait, but it still failed. A rebuild waits for the blocked check's snapshot, so it ends just as that check gives up, and the next attempt could find the lock free. Every later attempt now counts as late. The unchanged test then passed 32 runs of 32.

The cost is that a harmless concurrent rebuild of a key makes its table's clients refetch if the leader is 3 s behind at that moment, as the rebuild of a large index can make it.

## What is left

- A superuser who edits `pg_index`, commits a duplicate and its removal, and finishes a concurrent rebuild, all within 3 s and before the check has run. The catalog is then exactly as after the rebuild alone, so only a refetch at every `REINDEX CONCURRENTLY` could close it. `SECURITY.md` trusts superusers not to forge the catalog.
- An output function that has privileges of its own is exempt, since a repeated `GRANT` writes its row too. So is one whose owner has changed, until the table's next migration.

## Tests

`undone_edits.rs` in `postgres`.

## Second reading

Another model ran 34 kinds of maintenance of indexes, partitions and extensions on this build and on `e2cbe868`, with the engine up and down (`second-reading/maintenance-refetches-nothing`). The only new refetches were of one table, when its key's index was marked for `CLUSTER` or as the replica identity, and unmarked before the next check. That looks just like the edit, so we left it. A first mark [could also hide the edit](load-and-first-cluster.md), which is fixed. The cost with thousands of partitions was not measured.

A later reading tried the doubt about replaced indexes. A concurrent rebuild just before a restart cost nothing, nor did a plain `REINDEX`, a `CLUSTER`, a rename or a new partition during the outage. [Two harmless commands now cost a refetch](index-work-in-an-outage-refetches.md).
