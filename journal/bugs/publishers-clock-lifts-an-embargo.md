# A publisher's clock lifted an embargo

A model's review of the known issues at `e2cbe868` found this. Its script is `admitted/publishers-clock-lifts-an-embargo`.

## How it showed

The database subscribed to a table of a server whose clock was two hours ahead. At each replicated commit, a client of another table was sent a row that was not due for an hour.

## Cause

`now()` followed the time of every commit, and a replicated transaction has its publisher's.

## Fix

Only the database's own commits move `now()`. The leader already makes one each second while a query uses it. [The entry on the proof of continuity](restored-subscriber-passes-the-proof-of-continuity.md#fix) has the design and its cost.

## Tests

`leaders_agree_on_replicated_transactions_and_take_no_time_from_them`, in `subscribers.rs` of `ingest`.

## Second reading

In [the runs on a real subscriber](restored-subscriber-passes-the-proof-of-continuity.md#second-reading), a query with `now()` got no row early, lost none and kept up. Both servers had the same clock there.
