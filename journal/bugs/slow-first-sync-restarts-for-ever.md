# A slow first sync restarted for ever

A model's review of the known issues at `e2cbe868` found this. Its script is `admitted/slow-first-sync-restarts-for-ever`.

## How it showed

With `max_offset_age = "6s"`, a first sync of 14 s got a 409 part of the way through, each time.

## Cause

The age was that of the offset's position, and every page of a first sync has the position of the first.

## Fix

Under that setting, a response that leaves its client behind signs the time and the new offset into the handle. That one offset is then good for the age, so the catch-up after the last page works too. Only getting further earns a new signature, so a revoked user cannot keep one alive by repeating a request. A comparison of rows can go round for ever, and earns none.

## Cost

A user who is part of the way through can stretch the bound by one age for each page that remains. They get only rows that they could have had at once.

## Test

`a_first_sync_may_outlast_that_age_for_as_long_as_it_gets_further`, in [`tokens.rs`](../../crates/sharedview/tests/protocol/attacks/tokens.rs).

## Second reading

It found no fault in this fix, but [a lapse between tokens](slow-first-sync-lapses-for-ever.md) can also restart a slow first sync.
