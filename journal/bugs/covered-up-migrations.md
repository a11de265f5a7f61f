# A migration with the triggers off could be covered up

## How it showed

The documents admitted it. Only the case of a partition had a script, and that has [a file of its own](writes-to-an-unknown-partition.md).

## Cause

A column's row counted as changed only if it said something unknown, or said the same under a new `xmin` and had no privileges. A row that was removed has no `xmin`, so a command that overlapped the removal took it for its own.

## Fix

Any unannounced write to a column's row is now a migration, apart from those of a vacuum and of `REASSIGN OWNED`. So the triggers also announce a `GRANT` on a column, and a default that is dropped by `CASCADE`.
A command takes a removed partition for its own only if it holds that partition's lock, and a change to the publication only if it is a command on a publication.

Other signs are left by harmless commands too, so they could not be acted on while a mistake cost every client a refetch. Such a table is now *in doubt* (`doubts.sql`), and only it leaves, before any commit that has yet to be passed on.
With notices that is where the stream has stopped. A leader that polls notes the end of each batch in the unlogged sequence `cleared`, in the same call as the poll, and the table leaves just after that. The record is kept
in `inferred`, so every later leader puts it at the same place. If the sequence is not set, as after a crash, the history ends. A table is in doubt in these cases:

- An announced command writes or removes a row that another transaction has replaced since the command began. The trigger reads those rows with the command's own snapshot, in which each still has the other's `xmax`.
- [Dead rows](migration-that-comes-and-goes.md) show that its schema may have been renamed and renamed back, or that a partition came and went.
- The `pg_type` row of the table or of an enum has a version that no trigger saw, and two dead index entries. Privileges or a new owner used to hide that it was renamed and renamed back.
- It [may have been unlogged](table-that-was-unlogged.md).

The triggers look for these signs before they replace or drop a baseline, so a later command does not remove them.

A `VACUUM FULL` writes the row of a column that was added with a default, and `REASSIGN OWNED` that of a column with privileges. Either hid a change to the column that had been undone, since the visible catalog is then exactly as after
the harmless command alone, and the versions in between are usually heap-only. But `currtid2` follows any version of a row to the visible one, so asking it of each place in a page lists the row's versions there (`column_versions.sql`).
Those of such columns are remembered. A table is in doubt if one has gained more than one version, or has moved to another page more than once.

Hidden versions can take the very places of old ones that Postgres has just removed, and a rewrite of `pg_attribute` moves them all. So old versions count as known only with a proof. A change and its undoing leave two
versions, and the table is in doubt if two could be new. There are two proofs:

1. The slot has not passed the transaction that replaced them, so Postgres cannot have removed them.
2. The first version in the page is still there. Postgres removes that before the others, and keeps its place for the index. Which one it is is known only if the triggers saw the column added, or since `pg_attribute` was rewritten.

After a rewrite of `pg_attribute` the monitor remembers the new places. If the column's row is written before that, all of the catalog's pages are searched and the versions are counted. Over 128 pages, the table is in doubt instead.

## Cost

With the triggers off, a new default, `SET NOT NULL` or a `GRANT` on a column now makes every client refetch. So does a `GRANT` on a column from a snapshot that is older than the table's join. A join waits for an open `GRANT` on a column.

A table's clients refetch needlessly if two announced commands overlap on one column, or if `ADD COLUMN` waits behind a command that writes the table's `pg_class` row, such as a `VACUUM FULL`, a `TRUNCATE` or another `ADD COLUMN`. All of a schema's tables can if the engine looks at a grant on it, or at a new owner from `REASSIGN OWNED`,
only after other commands have left the signs of two renames. A grant that meets such signs itself announces those tables. A table also refetches if two of those harmless commands write one column's row before the engine looks, or if one does while two older versions remain with neither proof, as when the column was added shortly before the table joined, or within about a second of a rewrite of a large `pg_attribute`.
Searching a small one takes up to 38,000 calls of `currtid2` for each such table. A migration of such a column makes some 300 calls of
`currtid2`. A batch with a commit that is not visible yet takes a second call in a session that polls. None of this was timed.

## Tests

In `crates/postgres/tests/source/covered_up.rs`: `a_harmless_change_or_a_privilege_does_not_hide_an_undoing` and `a_command_that_it_overlaps_does_not_hide_a_removal`.
For doubts: `a_command_that_writes_the_same_rows_does_not_hide_it`, `an_announced_command_before_it_does_not_hide_a_new_column`, `a_schema_that_is_renamed_and_renamed_back_costs_its_tables`, `nothing_that_comes_later_removes_a_doubt`,
`every_leader_makes_a_table_in_doubt_leave_at_the_same_position` and `a_doubt_ends_the_history_if_it_is_not_known_what_was_passed_on`. For a schema's versions: `announced_renames_of_a_schema_raise_no_doubt` and `an_announced_command_does_not_hide_renames_of_a_schema`.
For a column's versions, all of `column_versions.rs`. Its `versions_that_have_just_been_removed_do_not_hide_it` has Postgres really use the same places again.

## Second reading

The stricter rule for a column's row took four ordinary commands for migrations, which [are mended](ordinary-commands-begin-an-epoch.md). A `REASSIGN OWNED` that is undone at once still ends the history, as documented.

## Third reading

A column that was added unannounced while a command waited was missed if an announced command had added one first, since the trigger looked only at the first number that its own snapshot lacked. It now looks at the first that has not
been announced. It cannot tell that column from one that the waiting command adds, hence the cost above.

Two announced renames of a schema put its tables in doubt, so `names::a_migration_that_is_undone_while_a_client_is_away_makes_it_refetch_and_no_other` failed. The trigger now remembers the version of a schema that its transaction wrote.

Two overlapping calls of `begin_polling` and `begin_checks` could lose `cleared`, or put back a value that a leader with notices had unset. They now exclude each other. That was found by reading, and `two_leaders_that_begin_together_neither_lose_nor_revive_what_was_cleared` now shows it. `Departures` was only read.

The tests of overlaps were run with autovacuum every second and backends frozen at random. They passed with pauses of up to 2 s. With up to 20 s, two runs failed because the engine gave up on a silent walsender or on a locked table, as it should.

`long_checks::a_check_is_kept_although_its_leader_has_gone` failed in 4 runs of 19 on a busy machine. `client_connection_check_interval` ended the check within a second of its leader's going, so the stream's connection now turns that off.
The test's check now always lasts longer than that second.

## Fourth reading

That failure was no race: it came in every run, since a schema's version was remembered only when its table joined. The mend was broken in two ways. A grant after two announced renames still raised a doubt. And an announced
command hid two unannounced renames of a schema that the table had begun to use since the last check, because the triggers looked only at what is watched. Now they look at such a schema too, and `remember_schemas` accounts for the schemas that the
command itself has altered or that the table begins to use.

`column_versions.sql` was read for a doubt that an announced command could raise, and for a check that overlaps one. Nothing was found, and no new case was run. The triggers did not look at an enum that was not watched yet.
That was later shown to be a miss, if a new owner hid its renames from the baseline. They now look at every enum and member that is not watched: `an_announced_command_does_not_hide_renames_of_a_new_enum`.

Another reader read `remember_schemas` and `schemas_to_announce` briefly, ran nothing, and found nothing. A known schema's version is replaced only if the announced command's transaction has written that schema.

## Fifth reading

The proof by `first` was broken. It took the place that a row's index entry leads to for one that Postgres cannot use again. But a rename gives the row a new entry, even in the same page, and a vacuum then frees the old place. A hidden change
and its undoing could take that place, and a change was passed on. `with_proofs` now adds the row's present places to `first` whenever it may have a new entry, and a table that joins again keeps no proofs from before it left.
The tests are `nor_do_they_once_the_row_has_another_index_entry` and `nor_if_it_got_that_while_its_table_had_left`. They depend on the room in a page, and show the bug on Postgres 18 but not on 15.

That the slot passes no catalog write which a check has not seen was only read. A session that polls checks even a batch that has only progress. One that skips gets a transaction's notice before its changes, and `own_slot` is never the copy.
It is not strictly so after a promotion: a check commits locally, so a standby can have the slot's position and lack the check. A miss would still need a vacuum, a hidden change and its undoing before the new primary's first check. The next reader ran it.

`a_schema_that_is_renamed_and_renamed_back_costs_its_tables` always ended with a grant, which the expected failure that it replaced did not. It now runs both ways. `a_vacuum_or_a_new_owner_does_not_hide_an_undoing` has moved, and is as strict.

## Sixth reading

The mend of `first` was only read, and held: a row's new index entry always counts as a move, so the place that it leads to is added. `versions_that_have_just_been_removed_do_not_hide_it` is as strict as it was. With the count of places that could be new
taken out, it and its two siblings fail.

The miss after a promotion was real. A `REASSIGN OWNED` took a column's row to another page, the slot passed it, and the standby had not remembered it. A hidden change and its undoing stayed in that page, which nobody searched, and a second
`REASSIGN OWNED` took the row out again. A change was passed on. The same happened with no promotion if the monitor could not look at the table meanwhile, as during an open migration of a type. So did a passing partition, in the place of a dead link that
the listing lacked and that the slot had passed with no check.

- What is remembered of a column names its timeline. On another, any unannounced write of that row puts the table in doubt. The monitor's first look there renews it, so a promotion with no such write costs nothing.
- The check notes the first writer that it sees of such a row, in `watched`. Any later unannounced writer puts the table in doubt, until the monitor or a trigger has remembered the first.
- In both cases `first` is dropped, if the row may have had an index entry that nobody saw.
- A listing that lacks a link proves that none was removed only while the slot has not passed that link's remover. This needs no timeline.

That costs a table's clients a refetch if a partition that has dead links of its own is attached. It can cost every client one if a `VACUUM FULL` or a `REASSIGN OWNED` writes such a row around a promotion. The tests are in `unchecked.rs`. The three that hide
a migration passed a change on with the earlier scripts, the two of a column on both Postgres 15 and 18. They advance the slot by hand, and the test of links makes its listing by hand. No test shows that `first` has to be dropped.

## Seventh reading

Those mends held. The three tests that hide a migration pass a change on with the earlier scripts, on Postgres 18. These were only read: a check that overlaps the monitor or a trigger, an entry from before it had a timeline, the dropping of `first`,
and `since` in a listing. So were the fifth reading's mend and its changed test, again.

The cost was understated. One `REASSIGN OWNED` just before a promotion, or after it and before the engine came, ended the history in both runs, since the first check on a new timeline cannot place a departure. The documents now say so.
The monitor did renew the timeline by itself. Six more of those commands then cost nothing, with a look after each.
