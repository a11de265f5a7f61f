# A vacuum could make every client refetch

## How it showed

The documents listed two cases of `VACUUM FULL` or `CLUSTER` that the check mistook for a migration which had bypassed the triggers. Both need a table whose columns all have a fixed width.

- It is the first such command after a column was added with a default that has since been dropped. Some frameworks add every `NOT NULL` column that way.
- It commits while a change to a column is waiting behind it.

Each ended the history. So a table's owner, or a member of `pg_maintain`, could make every client refetch.

## Cause

The check knows a rewrite of values by two signs together: new storage, and a new version of a column's catalog row. A vacuum keeps the TOAST table, but such a table has none, so its file stands for its storage.
The vacuum also writes the row of a column that was added with a default. In the second case the waiting command writes one.

## Fix

If those signs are all that differs, and the table had no TOAST table, `excuse_rewrite` puts the table in doubt. It leaves before any later commit is passed on, and no other table is affected. A real rewrite that looks the same is dealt with in the same way.

## What is open

That table's clients still refetch, and so they do after [the other vacuums that put a table in doubt](../design/migrations.md#migrations-that-no-trigger-announces). Like any doubt, it makes every client refetch if the engine cannot tell what it has passed on.
A hidden `ALTER COLUMN … TYPE … USING` leaves the same visible rows as the vacuum does. We did not try to tell them apart by their dead rows, since a mistake there would give a wrong answer.

## Tests

All of [`vacuums.rs`](../../crates/postgres/tests/source/vacuums.rs). The expected failure is `known_issue_a_vacuum_after_a_dropped_default_makes_its_table_leave`.

## Second reading

Nothing broke. A hidden `ALTER COLUMN … TYPE … USING` that leaves the vacuum's signs was followed by writes, with polling on Postgres 18 and with notices on 15. Each time the table left before those writes, or the history ended:

- with the engine running, and with it stopped;
- after a real vacuum, and after a join that the stream had yet to reach;
- before the monitor's look, a new join, a truncation, or a column that gives the table a TOAST table;
- with a crash or a promotion before the check, and with one after it;
- when a second leader decoded the same commits.

**Only read:** subqueries, which see the same departure as after any other doubt, and publications `FOR ALL TABLES`.

## A row whose versions span two pages

`what_fires_no_trigger_or_fires_them_twice_is_not_taken_for_it` sometimes failed on a busy machine: a table left after a `VACUUM FULL` of the whole database.
I first suspected the count of dead files, while `pg_class` and `pg_type` are rewritten, and then the limit of 128 pages. Logging each reason for a doubt, with 15 copies of the test on five cores, showed neither. All four failures were alike.

A new column's catalog row had three old versions at the end of one page, and its visible version in the next. Only that page is searched, so the engine knew of one old version, by its index entry.
A rewrite of `pg_attribute` shows them all. With the vacuum's own write that made four, which is what a hidden change and its undoing would leave.
Timing only decided whether the monitor remembered the new places between the rewrites of the catalog and of the table.

| failures | Postgres 15 | 18 | 19 |
|---|--:|--:|--:|
| `2b732361` | 0 of 20 | 0 of 20 | not supported |
| before the fix | 0 of 15 | 4 of 15 | 0 of 15 |
| `09dcffff` | 0 of 20 | 0 of 20 | 0 of 20 |

The count was the same at `2b732361`. Where the boundary falls depends on how many columns were made before, so any change to our own tables can move it under this test, and one had. Users were as likely to meet it before.

| option | verdict |
|---|---|
| Allow more versions | It would miss an undone rename, which leaves just two. |
| Add the other pages' versions to `others` | Once the slot has passed them they have no proof, and would put the table in doubt at a plain `VACUUM FULL` of itself. |
| Search the whole catalog whenever a row has moved | Up to 38,000 calls of `currtid2` for each such column, under the migration's locks. |
| **Keep a count, `held`** | Chosen. The catalog is searched only if the row moves in the command that adds the column. Later commands add what they replace in the row's last known page. |

The count is a lower bound, and is used only while the slot keeps all of those versions. It can still be too low, and cost a refetch, if two commands each move the row and then write it again.
`versions_on_both_sides_of_a_page_boundary_are_counted_exactly` puts the boundary after the first, second and third version. On 15, 18 and 19 it fails without the fix, and also if the count is one too high.
