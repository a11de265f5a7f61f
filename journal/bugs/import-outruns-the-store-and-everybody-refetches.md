# An import outruns the store, and everybody refetches

Found by a model's test of the project's history at `e2cbe868`, with the script `history/import-outruns-the-store-and-everybody-refetches`.

## How it showed

A single process with `--replay-bytes 32MiB` took an import of 800,000 rows. Its store emptied itself, and every client refetched.

## Cause

Ingest waited for the log to be saved, and never for the store. The log dropped records that the store had yet to read.

## Fix

In a single process the store sets the log's [pace](../../crates/log/src/pace.rs). While it has a third of `--replay-bytes` unread, nothing more is saved. The leader's backlog then fills, it stops reading, and the slot keeps the rest. A store that takes nothing new for a minute is no longer waited for, so a broken disk does not stop live clients for good.

## Cost

Once the store is that far behind, later commits reach clients only at its pace, and Postgres keeps its WAL for longer.

## What is left

A cluster has no such back-pressure, since its leader does not know how far the stores have read. An import that outruns every copy of a shard by `--replay-bytes` makes that shard's clients refetch. An expected failure in [`store.rs`](../../crates/sharedview/tests/end_to_end/cluster/store.rs) shows it with a paused store. With the pause alone, 48 MB made a client refetch in most runs, and never with the default `--replay-bytes`. So that it always does, the test also empties what NATS has queued for the store, and restarts the leader. It then did in every run, and with the default size in none. No fix has been attempted.

## Tests

`nothing_is_dropped_that_the_pacing_reader_has_yet_to_read` and `a_pacing_reader_that_has_stopped_is_not_waited_for`, in [`disk.rs`](../../crates/log/tests/log/disk.rs).

## Second reading

The fix holds only [until the process is killed](kills-during-an-import.md). Every client still ended with the right rows.
