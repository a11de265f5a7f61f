# A migration that swaps names opens a hidden column

A model noted this while it fixed [other slips](../slips.md). It has no script.

**It is a limit that the manual states, and no bug.**

## How it shows

A named shape has `columns = "id,title"`. A migration renames `title` to `old_title`, and the hidden `notes` to `title`. Clients are sent the notes.

## Cause

A shape is text, and a name means the column that has it now.

## Why no rule can fix it

Those two statements are also the last step of the usual way to change a column's type: add a column, fill it, and give it the old name. The new column is hidden until then, its values may all differ, and the old one may be kept or take the other's name. So the file, the statements and the catalog can be the same whether the operator wants the column served or not. Any rule that refuses the one takes the shape away from every user in the other, in a migration that works today.

A rule could still ask the operator to confirm each such migration. We did not build that. The engine follows a table only from its first query, so in the test it never sees the rename, and Postgres keeps no history of names. Each file would have to be bound to column numbers when it is first served, and those change in a dump.

## Test

`a_shape_follows_names_that_a_migration_swaps_as_a_select_does`, in [`slips.rs`](../../crates/sharedview/tests/protocol/attacks/slips.rs).

## Why it is no leak

The shape says to send the column that is named `title`, and the engine sends what `SELECT title` returns. An application's own endpoint with that query would send the same values after that migration.

A model checked this as a sceptic at `4bf6f264`, on Postgres 18. One thing in Postgres does differ: a grant on a column follows the column and not its name, so a role with `SELECT (id, title)` was refused after the swap. A shape is therefore like a query and not like a grant, which the manual now says.
