# A move lost its rows if one of its readers went away

## How it showed

By reading, and then in the engine's tests. It has no script. Two users join a team in one transaction, and one of them unsubscribes while the moved rows are being read. The other never got the rows, and was not told.

It happened to filters such as `assignee = $1 AND project IN (…)`. Once [joins of a large team](joins-of-a-large-team.md) shared a list of groups, it happened to windows too.

## Cause

Views with the same flips share a read. When the read does not say which transaction moved a group, each row is traced to its transactions through the first of those views. A view is dropped once nobody reads it, and the trace then found no transaction for anybody. A window's cuts were lost in the same way.

## Fix

The flips are copied in the step that locates the move (`Trail` in `moves.rs`), and rows and cuts are traced through the copy.

## Cost

A small table for each such move while it is being read, with an entry for each flip.

## Tests

In the engine, `moves::a_user_s_own_rows_move_in_though_another_who_joined_with_them_goes_away` and `moves::a_window_is_filled_though_another_that_joined_with_it_goes_away`.
