# PGlite ignored everything after a restore

## How it showed

After a restore, `pglite-sync` took its 409, said that it was up to date, and kept the rows that were lost. Script: `operations/pglite-keeps-rows-that-a-restore-removed`.

## Cause

It reads its saved `lsn` once, when it starts, and commits nothing below that for as long as it runs. We send Postgres's own LSN, which a restore puts back.

## Fix

A 409 to a client whose offset is beyond the end of the log offers a *lift* in its handle. That stream's positions are then shown as `lift + position / 8` until the true ones are greater ([`lift.rs`](../../crates/http/src/stream/lift.rs)).
It needs no state, so it also works after a move to a new server with a new engine.

Adding a constant, or the epoch, for good was rejected. `syncShapesToTables` commits only as far as its lowest shape, so a shape with another constant would never be applied again.
With a lift, shapes that disagree do so only until the log has grown by a few times what the restore removed, and rounding makes that rare.

Only a client that starts again as `pglite-sync` 0.6 does is lifted, since the other libraries take a position that goes back after a refetch, and their applications may compare it with Postgres's.

## Cost

Such a client's `lsn` is not Postgres's for a while, and its changes are copied once more. An older node does not know a lifted handle, and orders a refetch.

## Tests

`protocol/lifts.rs`, and `lift::tests`.

## Second reading

A later refetch of one shape rounded its lift up again, so `syncShapesToTables` would have held back that shape's changes. It now keeps the lift (`a_later_refetch_keeps_the_lift`).
By reading, an older node ignored the note, and would skip changes once its log had passed a lifted offset. A lifted handle now has another format byte, so such a node orders a refetch.
A newer client that is paused just after its 409 is lifted too. Its offsets are read back in the same way, so only its `lsn` differs from Postgres's.
A panic of the store after a restore was seen once while this was written. It did not come back in 210 restores under one node, half of them with first syncs under way.
A later reading of the store's assertions, lookups and subtractions of positions, and of how it closes, wipes and opens its disk, found no cause either. It did not cover the library that keeps the rows.
Nor did it come back in 4,073 new epochs that went back to earlier positions, under one or two store nodes on real directories, in a debug build with reads, fills and truncations under way.
That library's closing was then read too. It waits for its threads, so the wipe does not race with them.
