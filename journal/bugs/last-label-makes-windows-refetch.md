# A label at the end of an enum made the windows that it orders refetch

## How it showed

At `5cf9383`, the campaign's seed 970121 had five `NeedlessRefetch` after `rails_add_enum_value`. All five clients had the window that is ordered by that enum. No row was wrong. No script of the readers shows it.

## Cause

A plan that orders an enum holds a copy of its labels, so any new label ends it. Those labels were also hashed into the handle. But a new label, wherever it is put, changes the order of no others, so the clients' rows are still right.

## Fix

The plan still ends, since it cannot place the new label. But its labels are left out of the version and the paths that a handle carries. So the node plans the query again, and each client goes on from its offset, as after a change of access paths.
That holds for windows, and for filters such as `status > 'open'`. Renaming or reordering labels starts a schema version of the column, which is in the handle, and so still costs a refetch.

Nothing is shared between the old plan and the new. A plan's digest, a view's digest and the store's sorted indexes all still have the labels.

## Cost

Clients that order an enum refetch once when they move between an earlier build and this one. After a new label they catch up from the store, and their windows are read again.

## Tests

`a_new_label_needs_a_new_plan_but_no_new_handle`, in the tests of `sv-query`, and the three tests of labels in [`windows.rs`](../../crates/sharedview/tests/end_to_end/windows.rs).
One of those asserted a refetch after a label in the middle. It now asserts the exact changes that the client gets instead, and a refetch after two labels are swapped.

## Second reading

Nothing broke. Real processes were judged against Postgres for 23 windows and filters, with domains, row comparisons and subqueries. Labels were added first, last and in the middle, and rows used them at once.
Live clients, clients that slept through it and first syncs that were between two pages all had the right rows and no refetch, and so had the first two in a cluster and after a killed engine. Arrays of an enum cannot be ordered.
Without event triggers, clients still refetch if Postgres renumbers the labels, or if a label comes before the last one has been checked. Both were so before, for any shape on the table, and [are documented](../../docs/postgres.md#without-event-triggers).

Subsets were only read. Their cursors hold values and not ranks, as those of first syncs do. The replaced test is as strict: it keeps the first sync's rows, and still requires a refetch where the order does change.
