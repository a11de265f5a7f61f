# A kill during a large import makes everybody refetch (open)

Found by a second model's reading of [the fix for an import that outruns the store](import-outruns-the-store-and-everybody-refetches.md). It is a case which that fix leaves. Its script is `kills-during-an-import`.

## How it shows

A single process with `--replay-bytes 32MiB` is killed halfway through a transaction of 800,000 rows. Its store then empties itself, and every client refetches. No answer is wrong. It failed in four of the first five runs with one to three kills, and passed with none.

## Cause

By our reading, the store starts that transaction again after a restart, and the log may have dropped its start. The log's pace also counts only what this process has saved, so it goes on dropping records that the store is about to read again. No fix has been tried.

In one run the store also got nothing for over 40 s. By our reading, that wait is new with the fix: a store that has lost its place cannot start afresh until the transaction is saved, while the log waits its minute for the store.

## Test

`known_issue_a_pacing_reader_that_begins_far_behind_is_waited_for`, in [`disk.rs`](../../crates/log/tests/log/disk.rs), shows the refetch. No test shows the wait.
