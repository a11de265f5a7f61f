# One user's closed aggregates held up the log

## How it showed

A model's search for crashes found it at `e2cbe868`. Its script is `crashes/closed-aggregates-of-one-user-hold-up-the-log`.

A user made the first syncs of 1,500 different aggregates, and followed none. Each update of 200 of that user's rows then held up every client for seconds.

## Cause

Each aggregate is a plan with its own tally, and each plan had a fresh budget for keeping its tallies current. Nothing bounded the sum.

## Fix

A batch now has [one budget for the summaries and tallies of all plans](one-users-window-makes-a-bulk-update-freeze-the-node.md).

## Cost

Tallies that the budget does not cover are dropped, and their next first sync reads the store.

## Test

`crates/engine/tests/engine/cache_work.rs`.
