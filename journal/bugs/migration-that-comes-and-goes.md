# A migration that was undone between two checks gave wrong states (partly open)

## How it showed

`source/undone-migration-gives-wrong-states`. While the engine was down, an owner attached and detached a partition, made and unmade a child, or swapped two schemas and back. The commits in between reached clients as
states that the query never had.

## Cause

The check compared visible catalog rows. A partition that comes and goes writes no row of its parent, and if it is dropped it leaves no row at all. A schema's row was compared only by name, since every `GRANT` writes it.

## Fix

All of these leave dead rows, which the slot's `catalog_xmin` keeps until the stream has passed them. No query can read those, but `EXPLAIN ANALYZE` reports how many index entries a bitmap scan found, and how many
rows were visible. `dead_rows.sql` takes the difference.

- A table that has more dead rows in `pg_inherits` than are accounted for leaves. A session that polls has no position for that, and ends the history. Rows that an open transaction is making are told from its locks, and without
  event triggers only those count that cannot be another table's. The count comes after the comparison, since a partition can go at any moment.
- Without event triggers, a table also leaves if a later transaction than the one at which the stream stopped wrote its schema's row, and that row has two dead index entries. A rename always makes one. So does a `GRANT` on a full page, and
  that is told apart by the entries under the schema's name, unless some schema has been dropped or renamed lately.

A count cannot tell one dead row from another, so a new one could hide in the place of an old one that Postgres has removed. The monitor therefore lowers the counts every second. Without event triggers, a check that covers
a time with no leader takes no dead row to be accounted for. What remains needs an old row of the same table to be removed within the same second. With event triggers it needs a superuser too. The second then lasts for as long as there is
no leader, and an announced command on the table that is open at the check, or that makes the table leave before it, also hides the partition.

| option | why not |
|---|---|
| Make every partitioned table leave when one check covers two writers | A temporary table or an `ANALYZE` would then cost a refetch. |
| Look for the child's own rows | A child that is dropped has none. |
| The statistics of `pg_inherits` | They are late by up to a minute, and are lost in a crash. |
| Pass on everything between two checks as one transaction | It hides commits from clients, and the last position is not known at the first. |

## Cost

Each check scans the followed tables' entries in `pg_inherits` twice, and so does each poll while a followed table has children. That was not timed. Without event triggers, a table's clients refetch needlessly if a catalog is
written to while no ingester leads and the dead row of an earlier partition remains. In a session that polls, a partition that comes and goes in one transaction with the triggers switched off costs every client a refetch.

A partition that was rolled back can look like one that came and went: if an index page filled up meanwhile and `pg_inherits` has some other dead row, or while its transaction is still open and has over 64 savepoints. Its table's clients
then refetch, or every client in a session that polls. A table's owner can bring that about. Making only the table leave, later, would let the wrong states through.

## Tests

In `crates/postgres/tests/source/passing.rs`: `what_came_and_went_costs_its_table`, `a_partition_that_went_earlier_does_not_hide_one_that_comes_and_goes`, `nothing_is_passed_on_of_a_partition_that_the_triggers_did_not_see` and, against needless
refetches, `what_has_not_committed_or_was_seen_to_go_costs_nothing`.
Also `an_open_transaction_does_not_hide_what_came_and_went`, `a_poll_tells_a_dead_link_from_the_open_one_that_it_was`, `a_partition_that_goes_during_the_check_is_noticed` and `a_name_that_comes_back_during_the_check_is_noticed`. The tests of rolled-back partitions are in
`ordinary_commands.rs`, where `known_issue_a_partition_that_a_long_transaction_rolled_back_ends_a_history_that_is_polled` is expected to fail. So is
`known_issue_a_dead_row_that_is_removed_in_the_same_second_hides_a_partition` in `passing.rs`.

## Tests that changed

- `inferred::nothing_is_passed_on_of_a_partition_that_comes_and_goes` expected every client to refetch. Only the table now leaves, and the test expects exactly that, still with no change passed on.
- `inferred::a_read_fails_if_it_saw_a_partition_that_no_check_has` now expects the table to leave, and joins it again before its last read.
- `covered_up::a_partition_that_was_not_prepared_gives_no_change` expected only the table to leave when a partition was made, written to and dropped with the triggers off. That now ends the history, still with no change passed on.
  The catalog does not show whether commits came in between, and a session that polls has no position at which to make the table leave.

## Second reading

Four misses were reproduced and mended: an open transaction's other partitions, a link that was open at one poll and dead at the next, and a partition or a schema's name that went back while the check was running. With the triggers on, a rolled-back migration of 220 partitions
and an open concurrent detach each ended the history, and no longer do. Three sessions of random partition commands still end a polled history once an index page fills, and never did with deduplication off.
The same second stays open, and no code was tried for it. Trusting a count only while the slot's `catalog_xmin` stands still would make a table refetch after most dropped partitions. The three changed tests are as strict: none lets a change through.
A third reader read the new order of the check and the count of open links, found nothing, and ran no new case.
