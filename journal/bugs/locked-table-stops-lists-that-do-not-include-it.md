# A locked table stopped lists that did not include it

## How it showed

A model's review of the related rows found it at `e2cbe868`. Its script is `related/locked-table-stops-lists-that-do-not-include-it`.

While `comments` was locked, a list that included only assignees waited for 30 s or more.

## Cause

One load had all the groups that a step lacked, whatever their tables. Whoever needed one of them waited for all.

## Fix

No load has the rows of two tables. That holds for subqueries too, since `Loads::start` makes every load.

## Cost

A step that lacks groups of several tables makes a read for each, side by side.

## Test

`a_locked_table_of_related_rows_holds_up_only_the_lists_that_include_it` in the engine's `bystanders.rs`.

## Second reading

A second model read the change, and found no new fault in it.
