# A new default before a crash made everybody refetch

A model's review of restores and failovers at `e2cbe868` found this. Its script is `history/new-default-before-a-crash-makes-everybody-refetch`.

## How it showed

With `--poll-catalog`, a column of a table's unique key got a default while the engine was down, and Postgres then crashed. The clients of every table refetched. No row was wrong.

## Cause

The default [put the table in doubt](default-on-a-key-column-makes-clients-refetch.md). A crash loses the record of how far a polling leader had checked the stream, so the table's departure had no position, and the history ended.

## Fix

The default no longer puts the table in doubt.

## What is left

With `--poll-catalog`, a real doubt just before a crash still ends the history, as after `REINDEX CONCURRENTLY` of the key's index. The place of the crash is no position for the departure, since unchecked commits can come before it.

## Tests

`nor_does_one_before_a_crash`, in `unique_keys.rs` of `postgres`. An expected failure there shows what is left.

## Second reading

Another model read the fix with [that of the default](default-on-a-key-column-makes-clients-refetch.md), and ran no crash of its own.
