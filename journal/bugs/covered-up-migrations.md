# A migration with the triggers off could be covered up (partly open)

## How it showed

The documents admitted it. Only the case of a partition had a script, and that has [a file of its own](writes-to-an-unknown-partition.md).

## Cause

A column's row counted as changed only if it said something unknown, or said the same under a new `xmin` and had no privileges. A row that was removed has no `xmin`, so a command that overlapped the removal took it for its own.

## Fix

Any unannounced write to a column's row is now a migration, apart from those of a vacuum and of `REASSIGN OWNED`. So the triggers also announce a `GRANT` on a column, and a default that is dropped by `CASCADE`.
A command takes a removed partition for its own only if it holds that partition's lock, and a change to the publication only if it is a command on a publication.

**Two cases are still open.** Both need a superuser to switch the triggers off.

- An announced command overlaps the migration and writes the same rows. Its first trigger does not know which table to lock, and by its last the earlier versions cannot be read. With notices, the table could leave at any unannounced
  writer that overlapped an announced command. A session that polls does not learn of writers, so that needs notices everywhere.
- A schema is renamed and renamed back. [The dead rows](migration-that-comes-and-goes.md) show that, but they also follow an announced rename, or many grants beside a dropped schema, and here a mistake costs every client a refetch.
  The triggers would have to account for those rows, as they do for partitions.

## Cost

With the triggers off, a new default, `SET NOT NULL` or a `GRANT` on a column now makes every client refetch. So does a `GRANT` on a column from a snapshot that is older than the table's join. A join waits for an open `GRANT` on a column.

## Tests

In `crates/postgres/tests/source/covered_up.rs`: `a_harmless_change_or_a_privilege_does_not_hide_an_undoing` and `a_command_that_it_overlaps_does_not_hide_a_removal`.
`known_issue_a_command_that_writes_the_same_rows_hides_it` and `known_issue_a_schema_that_is_renamed_and_renamed_back_is_missed` are expected to fail.

## Second reading

The stricter rule for a column's row took four ordinary commands for migrations, which [are mended](ordinary-commands-begin-an-epoch.md). A `REASSIGN OWNED` that is undone at once still ends the history, as documented.
The two open cases were read and not attempted. Neither idea is small, and a mistake in either costs every client a refetch.
