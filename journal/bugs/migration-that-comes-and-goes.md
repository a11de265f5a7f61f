# A migration that was undone between two checks gave wrong states

## How it showed

`source/undone-migration-gives-wrong-states`. While the engine was down, an owner attached and detached a partition, made and unmade a child, or swapped two schemas and back. The commits in between reached clients as
states that the query never had.

## Cause

The check compared visible catalog rows. A partition that comes and goes writes no row of its parent, and if it is dropped it leaves no row at all. A schema's row was compared only by name, since every `GRANT` writes it.

## Fix

All of these leave dead rows, which the slot's `catalog_xmin` keeps until the stream has passed them. No query can read those, but `EXPLAIN ANALYZE` reports how many index entries a bitmap scan found, and how many
rows were visible. `dead_rows.sql` takes the difference.

- A table that has more dead rows in `pg_inherits` than are accounted for leaves. That holds in a session that polls too, which [now has a position for it](covered-up-migrations.md#fix). Rows that an open transaction is making are told from its locks, and without
  event triggers only those count that cannot be another table's. The count comes after the comparison, since a partition can go at any moment.
- Without event triggers, a table also leaves if a later transaction than the one at which the stream stopped wrote its schema's row, and that row has two dead index entries. A rename always makes one. So does a `GRANT` on a full page, and
  that is told apart by the entries under the schema's name, unless some schema has been dropped or renamed lately.

A count cannot tell one dead row from another, so a new one could hide in the place of an old one that Postgres has removed. At first the monitor only lowered the counts every second, which left that second open. Now a count
is trusted only with one of three proofs. Otherwise no dead row of the table is taken to be accounted for.

1. No link of any table has died since the count. It is kept with a *listing*: the range of oids of all children that have unseen links, and the relations that exist in that range. The slot keeps a new link, so it is found if it is outside
   the range, or under a relation that had none. A table that had one shows a new one by the versions of its columns, or by being gone.
2. Postgres has removed no link since: the range has as many entries as it had, and the same versions.
3. The triggers saw the links go, and the slot's `catalog_xmin` has not passed that transaction.

A trigger that makes the table leave looks at the count first, and an open command on the table no longer excuses it.

| option | why not |
|---|---|
| Make every partitioned table leave when one check covers two writers | A temporary table or an `ANALYZE` would then cost a refetch. |
| Look for the child's own rows | A child that is dropped has none. |
| The statistics of `pg_inherits` | They are late by up to a minute, and are lost in a crash. |
| Trust a count while the oldest `xmin` stands still | A backend's view of that lags, so rows also go while it stands still. |
| List each dead row's child | It takes three queries for each, which is seconds after thousands of partitions are dropped. |
| Pass on everything between two checks as one transaction | It hides commits from clients, and the last position is not known at the first. |

## Cost

Each check scans the followed tables' entries in `pg_inherits` twice, and so does each poll while a followed table has children. That was not timed. A table's clients refetch a second time, while the dead row of an
earlier partition remains, if the detached table is altered or dropped, or if some link dies and another is removed between two
checks. A listing takes some 130 index scans, and while a table has dead links each poll makes ten more and reads `pg_locks`.

A partition that was rolled back can look like one that came and went: if an index page filled up meanwhile and `pg_inherits` has some other dead row, or while its transaction is still open and has over 64 savepoints. Its table's clients
then refetch. The first proof assumes that the oid counter is not inside the listed range, which it can be only just after it has wrapped around.

## Tests

In `crates/postgres/tests/source/passing.rs`: `what_came_and_went_costs_its_table`, `a_partition_that_went_earlier_does_not_hide_one_that_comes_and_goes`, `nothing_is_passed_on_of_a_partition_that_the_triggers_did_not_see` and, against needless
refetches, `what_has_not_committed_or_was_seen_to_go_costs_nothing`.
Also `an_open_transaction_does_not_hide_what_came_and_went`, `a_poll_tells_a_dead_link_from_the_open_one_that_it_was`, `a_partition_that_goes_during_the_check_is_noticed` and `a_name_that_comes_back_during_the_check_is_noticed`. The tests of rolled-back partitions are in
`ordinary_commands.rs`. `a_dead_row_that_has_just_been_removed_does_not_hide_a_partition` and `a_dead_row_that_has_been_removed_does_not_hide_one_from_the_triggers` let Postgres really remove the old row.

## Tests that changed

- `inferred::nothing_is_passed_on_of_a_partition_that_comes_and_goes` expected every client to refetch. Only the table now leaves, and the test expects exactly that, still with no change passed on.
- `inferred::a_read_fails_if_it_saw_a_partition_that_no_check_has` now expects the table to leave, and joins it again before its last read.
- `passing::nothing_is_passed_on_of_a_partition_that_the_triggers_did_not_see` expected every client to refetch in a session that polls. It now accepts that the table leaves instead, still before any change is passed on.
- `covered_up::a_partition_that_was_not_prepared_gives_no_change` expects only the table to leave, as it first did, and still no change.

## Second reading

Four misses were reproduced and mended: an open transaction's other partitions, a link that was open at one poll and dead at the next, and a partition or a schema's name that went back while the check was running. With the triggers on, a rolled-back migration of 220 partitions
and an open concurrent detach each ended the history, and no longer do. Three sessions of random partition commands ended a polled history once an index page filled. That now costs only the table.
The changed tests are as strict: none lets a change through.
A third reader read the new order of the check and the count of open links, found nothing, and ran no new case.

## Fourth reading

`what_has_not_committed_or_was_seen_to_go_costs_nothing` once saw its table leave at the commit of a new partition. There are two ways for that to happen without event triggers, and both are mended.

- A partition that committed between a check's adoption of partitions and its comparison was a difference. So making several in a row, as maintenance does, could cost a refetch. The check now repeats both steps, up to 20 times.
  `a_partition_that_is_made_during_the_check_costs_nothing` forces it.
- Adoption waited only 50 ms for the lock, which the partition's maker keeps for a moment after its commit is visible. It now waits up to 5 s or so for a transaction that has ended. No SQL can hold a backend there, so
  `a_partition_whose_maker_is_slow_to_release_it_costs_nothing` has an open transaction pass for one that has ended.

The failure itself did not come back in 1,700 random rounds, so it is not known which of the two it was.

There was a third way. `what_came_and_went_costs_its_table` once saw a table leave at a new partition, on three overloaded cores. The monitor locked the table with its partitions, and then waited for its row in `followed`. The check held that
row and wanted the new partition, and gave up first. The monitor now takes the row first, so a check can wait 50 ms or so for a monitor that meets a locked table. `a_new_partition_that_the_monitor_has_locked_costs_nothing`, in `inferred.rs`, forces it.
With a recheck sent just after each new partition, 8 of 320 left before, and none of 288 after. The failure did not come back by itself in 741 rounds, so it is only likely that this was its cause.

A reader ran that test, read the rest, and found nothing. The monitor already took that lock later in the same transaction, no trigger is there to wait for it, and the check's own 50 ms apply only inside `adopt_partitions`.

## A needless refetch after a change of leader

In the campaign's seed 620107, as an owner, a table's clients refetched after a concurrent detach, and again after each of two losses of the ingesters: 66 `NeedlessRefetch`. Without event triggers, no dead link counted as known after a time with
no leader, since the monitor had not lowered the counts meanwhile. That rule was older than the three proofs, none of which needs a leader, and it is gone. The test is `a_change_of_leader_beside_a_dead_row_costs_nothing`.
The seed then had no `NeedlessRefetch`. It still failed, on 10 shared cores, with 119 `Late` and one `FalseHealth`, which were not traced. A first run on 6 cores never recovered in its calm period, and was stopped.

`a_partition_that_went_earlier_does_not_hide_one_that_comes_and_goes` raised the count by hand while the old row was still there, a state that Postgres cannot bring about and that only the old rule caught. It now has Postgres remove the row.

Another reader found that test as strict, and ran the new ones on the earlier scripts. `a_change_of_leader_beside_a_dead_row_costs_nothing` fails there with a departure. Without `await_release`,
`a_partition_whose_maker_is_slow_to_release_it_costs_nothing` fails too, but by never coming to its pause, so it showed that the check waits and did not show the departure. It now goes on if the check ends instead of pausing, and fails there with the departure.
