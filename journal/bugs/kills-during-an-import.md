# A kill during a large import makes everybody refetch (open)

Found by a second model's reading of [the fix for an import that outruns the store](import-outruns-the-store-and-everybody-refetches.md). It is a case which that fix leaves. Its script is `kills-during-an-import`.

## How it shows

A single process with `--replay-bytes 32MiB` is killed halfway through a transaction of 800,000 rows. Its store then empties itself, and every client refetches. No answer is wrong. It failed with one, two and three kills, and passed with none.

## Cause

By our reading, the store starts that transaction again after a restart, and the log may have dropped its start. The log's pace also counts only what this process has saved, so it goes on dropping records that the store is about to read again. No fix has been tried.
