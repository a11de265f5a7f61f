# A label at the end of an enum makes the windows that it orders refetch (open)

## How it showed

At `5cf9383`, the campaign's seed 970121 had five `NeedlessRefetch` after `rails_add_enum_value`. All five clients had the window that is ordered by that enum. No row was wrong. No script of the readers shows it.

## Cause

A plan that orders an enum holds a copy of its labels (`Function::Rank`), so any new label ends it. [The documents](../../docs/windows.md) have always said so. But a label at the end moves no other, so the clients' rows are still right.

## Fix

None was tried. The campaign still allows no refetch for that operation, so a seed that draws it beside such a window fails.

## Tests

`known_issue_a_label_at_the_end_of_the_enum_that_orders_a_window_is_a_refetch`, in [`windows.rs`](../../crates/sharedview/tests/end_to_end/windows.rs), is expected to fail.
