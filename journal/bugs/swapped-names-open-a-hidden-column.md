# A migration that swaps names opens a hidden column

A model noted this while it fixed [other slips](../slips.md). Its script is `outbox/swapped-names-open-a-hidden-column`, from a model's review at `abec9e5b`.

**It is [fixed](#the-fix).** We first took it for a limit, for the reasons in between.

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

## The fix

That argument showed only that the operator must sometimes be asked. It did not show that opening the column is the right default.

[The catalog remembers](../../crates/model/src/meanings.rs) which table or column each name in the shapes' tables last meant. When a name passes to one that had another name before the transaction, it notes the definitions that were written until then. Nodes refuse those that use the name, from that commit. The leader also reads the names of tables that no client has asked for yet, and keeps all this in a row of `facts`, so that it outlasts the log. A dump gives columns other numbers, so after a restore only the refusals are kept.

| option | verdict |
|---|---|
| Refuse whenever a name has another `attnum` or oid | Not built. It would refuse a table that is dropped and created again, or restored alone, where nothing was hidden. |
| Keep the numbers in each node's data directory | Not built. A node that starts afterwards would have none. |
| Let any new file confirm the names | Not built. A migration and an unrelated change of the shapes often come in one deploy. |
| Compare at each catalog event | Built first. The triggers send one for each statement, so a name that a column had only inside the transaction looked like a hidden one, and a swap of two visible columns was refused. |

**Cost.** The usual change of a column's type over several transactions, and a swap of a rebuilt table, now need a `SIGHUP` or an edit of the shape. A new table causes one more change of the catalog, if there are named shapes. A filter's words are not bound to their tables here, so a swap in one table of a subquery can refuse a shape that uses the same word for another.

**What is left.** Postgres keeps no history of names. So a column that was both added and renamed while the engine was down counts as new, and a swap between a restore and the engine's next start is not seen.

The tests are in [`reused_names.rs`](../../crates/sharedview/tests/protocol/reused_names.rs). They replace the one above, which required the leak.
