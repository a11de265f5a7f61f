# One rolled-back savepoint turns streaming off for good

Found by a model's test of the project's history at `e2cbe868`, with the script `history/one-rolled-back-savepoint-turns-streaming-off-for-good`.

## How it showed

An import made and filled a partition in a savepoint, and rolled that back. From then on, a change waited 3.4 to 3.9 s behind 240,000 rows, against 0.5 to 0.9 s before.

## Cause

After any failure of the spool, the next session asks Postgres for whole transactions. Such a session was ended only if streaming was off for some other reason. A full disk, or 16 GiB of open transactions, had the same effect.

## Fix

Every session without streaming ends once the slot is past the transactions that were open when it began.

## Cost

One more reconnect for each failure of the spool. While the ingest node's disk stays full, a large transaction can cost two.

## Test

`streaming_returns_once_the_slot_is_past_what_the_spool_could_not_keep`, in [`stalls.rs`](../../crates/postgres/tests/source/stalls.rs).

## Second reading

A second model read the change, and found no new fault in it.
