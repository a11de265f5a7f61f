# A slow read of Postgres and a lost one looked alike

## How it showed

A scan that found no row for 120 s was given up and begun again for ever (`store/fill-slower-than-two-minutes-never-ends`). A read whose connection had been dropped without a word held a live client for as long
(`failover/dead-read-connection-stalls-a-move`).

## Cause

Both are silent, and a deadline was all that told them apart. The statements that prepare a read had no deadline at all.

## Fix

After 2 s of silence, the ingester asks on another connection what the read's backend is doing. If it is working, the fill's readers get an empty part, which restarts their deadlines. If it is found waiting for the engine
four times with nothing heard in between, the read fails, and is made again on another connection. This covers all of a read's statements.

A backend that hangs in the middle of a statement looks like a slow one, since `pg_stat_activity` shows no progress of either. So a read that has been silent for 60 s, or 300 s without an index, is cancelled and fails.
The next such read of that table is allowed twice as long, so a slow one still ends.

## Cost

One more statement when a pooled connection opens, and one small query every 2 s for each silent read. A lost connection still delays its clients by 8 s, or by 20 s if the idle ones were lost with it.
A hung backend delays its clients by that minute. A read that is silent for longer than that is repeated, and takes up to three times its own length the first time. Earlier builds take an empty part as any other.

## Tests

`silences.rs` in the tests of the `postgres` crate, and a test in the ingester's `fills.rs`.

## Tests that changed

The `postgres` crate's tests count only the parts of a fill that have rows, since on a slow machine there may now be empty ones. The expected failure for a hung backend became a test that allows a read 3 s of silence.

## Second reading

Two things broke. A read whose keys took over 8 s to reach Postgres was called lost, at every attempt. A backend that is waiting for the rest of a statement now has a second for each 4 KiB of keys.
And when all the pool's connections had been dropped, the question was asked on each in turn, for 12 s each. A question or a read that times out now replaces the idle connections, if Postgres allows a new one.
Both have tests in `silences.rs`. The changed count of parts is as strict, since an empty part was never sent before.
A third reader read both mends, and ran no new case. The longer wait is bounded by the 300 s of an unexplained silence, and replacing the idle connections touches no leased one.
A fourth read the limit on silence. Its test counts parts, and a busy machine gives fewer and not more, so it does not race the 3 s.
