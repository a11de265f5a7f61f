# Waiting for a position took twelve seconds

A model's review of the engine's assumptions at `e2cbe868` found this. Its script is `assumptions/waiting-for-a-position-takes-twelve-seconds`.

## How it showed

On a quiet database with another transaction open, a client waited up to 12 s for the position that its API had read after a commit. The write itself had arrived at once.

## Cause

That position can be inside what the open transaction has written. Postgres streams only WAL that is flushed, and nothing flushed it until the leader's next commit, up to 10 s later.

## Fix

If the monitor finds unflushed WAL, it commits a transaction that has an id and writes nothing. Postgres's WAL writer then flushes all before it. Such a commit takes no lock, waits for no disk or standby, and is not streamed.

## Cost

At most one transaction id and one commit record a second, and none while the database is idle.

## What is left

The flush takes up to a second, and then up to `wal_writer_delay`, which is 200 ms by default. An idle channel tells its position only every 4 s, so a wait that begins at the worst moment can take about 5 s.

## Tests

`the_stream_passes_what_an_open_transaction_has_left_unflushed`, in `stalls.rs` of `postgres`.

## Second reading

Another model counted the transactions in 30 idle seconds: 3 before the fix and 4 after it. The commit is itself unflushed for a while, so with `wal_writer_delay` at 2 s there were 6, and with 10 s and `synchronous_commit = off` there were 16.
