# A restart during a backfill fills Postgres's disk for ever

Found by a model's test of the project's history at `e2cbe868`, with the script `history/restart-during-a-backfill-fills-postgress-disk-for-ever`.

## How it showed

The engine was restarted during an update of 200,000 rows, with 32 MB free for Postgres's slots. No change arrived for 70 s, and Postgres filled that disk 46 times.

## Cause

A new walsender cannot stream until it has reached the slot's position, so it spills the open transactions to disk up to there. The engine took every lack of room for a passing one, and tried again within a second.

## Fix

A spill that fills the disk now condemns the slot at once, and the next attempt replaces it, which frees the files and the WAL. A walsender that runs out of memory at one place three times does the same. A full disk that stops any other write of the walsender's still costs no slot.

We did not back off instead. By our reading, a failed walsender leaves its files until the slot is next used, so the application's disk would be full during every wait.

## Cost

Every client refetches, even if somebody would have grown the disk a minute later. The new slot is ready only once the open transactions have ended. The disk still fills once for each ingest node that tries before the slot is replaced.

## Tests

`a_transaction_that_fills_postgress_disk_is_not_decoded_again`, in [`stalls.rs`](../../crates/postgres/tests/source/stalls.rs), and `only_a_shortage_that_decoding_causes_costs_the_slot`, in [`stuck.rs`](../../crates/postgres/src/stuck.rs). No test makes a real walsender run out of memory.

## Second reading

A second model had a single process replace its slot twice under steady writes. Live, absent and new clients all ended with the right rows.
