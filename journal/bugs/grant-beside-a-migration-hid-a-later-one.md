# A grant beside a migration hid a later one (fixed)

## How it showed

`a_vacuum_or_a_new_owner_does_not_hide_an_undoing` failed twice in about 60 runs, at a load average over 60 on 32 cores. In its last case no node leads, a superuser switches the event triggers off, a column with privileges changes its type and changes back, and `REASSIGN OWNED` then writes the same catalog row. The change in between was passed on, and the table did not leave. That is a wrong answer, and `4bf6f264` has it.

## Cause

The test adds the column and grants on it in one transaction. The grant leaves the row's `xmin` as the `ADD COLUMN` had announced it, so the trigger saw no deviation and announced nothing. The column had no privileges when it was announced, so [its versions](covered-up-migrations.md) were not remembered until the monitor's next look. That look nearly always came before the test had stopped its leader.

The first suspects were a recheck that outlived its leader, and the pruning of the catalog's page. Neither was the cause.

## Fix

A table is in doubt if a column has privileges, is not remembered, and has been written since the baseline by a transaction that no trigger announced. Having the trigger announce such a grant would have spared a refetch when a `REASSIGN OWNED` follows before the monitor looks. But it would not have covered a grant with the triggers off, or one from before the upgrade.

Reading also showed a race, which was not reproduced. The check asked whether the slot still kept a row's old index entries before it counted them, and the slot could move in between. It now asks afterwards.

## Tests

`nor_if_the_monitor_has_not_seen_the_columns_privileges` makes the grant while no node leads, for a new column and for an old one. Without the fix it passed the change on, with Postgres 15 and 19. It also shows that the grant alone costs nothing.

## An idle session that polls took its check to be late

`an_index_that_is_replaced_while_the_stream_is_behind_hides_no_load_with_it_off` failed in 4 of 14 runs side by side. A table left after a harmless `REINDEX CONCURRENTLY`, which cost its clients a refetch.

A session that polls dated its check by the last position that it had cleared, and the end of the WAL stayed beyond that position for over two seconds. A poll that finds the digest unchanged now counts as a check too, since a check would have found nothing.

That alone did not mend the test, which failed again. The test read no events while it waited, so the session's queue was full, and it could neither poll nor clear anything. Its stream really was 3 s behind. The test now reads the stream while the database is idle, as ingest does, and no longer writes a watermark first.
