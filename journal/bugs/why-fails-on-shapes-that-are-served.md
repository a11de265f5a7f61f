# `why` failed on shapes that are served

Found by a model's review of the permissions at `e2cbe868`. Its script is `permissions/why-fails-on-shapes-that-are-served`.

## How it showed

It ended with Postgres's error for `COLLATE sharedview.unicode`, and for a guard that follows its expression.

## Cause

It had Postgres evaluate the whole filter, which is in the engine's dialect.

## Fix

Postgres tests only the single conditions, and the engine's own rule for `AND` and `OR` combines them. The engine's collation is given to Postgres as `und-x-icu`, in `--against-rls` too.

## Test

`why_follows_the_engines_guards_and_its_collation` in `crates/sharedview/tests/protocol/shape_tools.rs`, which failed before.

## Cost

None.

## What is left

A row's place in a window still needs Postgres to test every row. If that fails, `why` explains the filter, and says that it cannot find the place. A guard inside a subquery or a `CASE` is Postgres's, as is any guard in `--against-rls`, which then reports a difference.

## Second reading

A second model read the change, and found no fault in it.
