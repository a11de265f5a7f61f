# Another error hid the walsender's own

## How it showed

Postgres met a value that it cannot stream, and the slot was never replaced, so nothing was delivered again
(`failover/unstreamable-value-after-a-catalog-write-stalls`, `failover/unstreamable-value-before-a-crash-stalls`).

## Cause

The slot is replaced only once the stream has read the walsender's error. But the walsender runs ahead of the stream. The catalog check, the
start of an incarnation and the raising of the broadcast limit each fail if it has lost the slot, and that ended the session with the error unread.

## Fix

However a session ends, the stream looks for an error in what it has received. If any of those calls found the slot lost, it also reads
the rest of what the walsender sent, for up to 10 s. That does not delay the next session.

## Cost

None.

## Tests

`a_slot_is_replaced_though_each_session_fails_before_it_reads_why` in `crates/postgres/tests/source/slot.rs`.

## Second reading

It survived a reading. An error that is read late passes the same test of its class as any other, so a signal or a lack of memory does not count against the slot. What is left to read fits in the sockets' buffers, since the walsender has finished writing.
The one other call that needs the slot, which omits columns, ends no session when it fails.
