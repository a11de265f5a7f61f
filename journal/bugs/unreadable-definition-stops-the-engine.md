# One unreadable definition stopped every table for good

## How it showed

`source/dropping-a-swapped-table-stops-the-engine`, `source/drop-during-a-type-change-stops-the-engine` and `source/statistics-make-an-unreadable-event`. After a table with an expression index was dropped at the wrong moment, or
its owner had set a histogram whose subscripts start at 0, nothing was delivered again, even after a restart.

## Cause

`describe` put a NULL where the engine expects text: `pg_get_expr` gives one for a table that has been dropped since the snapshot, and so does a subscript that is out of range. The definition was then in the WAL, or in the table `inferred`,
and every leader failed on it. An error in `describe`, such as an estimate of distinct values that overflows, likewise failed every check of the catalog where there are no event triggers.

## Fix

An event or an inferred migration whose definition cannot be read or cannot be had makes its table leave, and the stream goes on. If such an event does not say which table it is of, all leave. Only an event of an unknown kind, from a later
version of the SQL, still makes the engine wait for an upgrade. `describe` also gives none of those NULLs any more, and bounds the estimate, so these cases cost no refetch.

## Cost

None. The table's clients refetch where the engine used to stop.

## Tests

`crates/postgres/tests/source/one_tables_trouble.rs`.

## Second reading

The handling of an unreadable event in `message.rs` was read against the kinds of event that the triggers write. Nothing was found, and no new case was run.
