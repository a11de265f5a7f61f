# `dev` ignored a file that was saved before its migration

Found by a model's review of restores at `e2cbe868`. Its script is `restores/dev-ignores-a-saved-file`.

## How it showed

The file was rightly refused. After the migration, `dev` kept the looser shape however often the file was saved again.

## Cause

It tried a text only if that differed from the last one that it had tried.

## Fix

It tries a refused file again every 2 s. Each try plans the file's shapes once. Nothing else was tried.

## Test

`dev_applies_a_file_that_was_saved_before_its_migration`, in [`dev.rs`](../../crates/sharedview/tests/protocol/dev.rs).
