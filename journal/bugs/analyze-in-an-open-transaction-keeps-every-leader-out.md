# Analyze in an open transaction keeps every leader out

Found by a model's test of the operator's tools at `e2cbe868`, with the script `maintenance/analyze-in-an-open-transaction-keeps-every-leader-out`.

## How it showed

A job ran a bare `ANALYZE` inside a long transaction, and the engine was restarted. Every client stalled until that transaction ended.

## Cause

To wait for its predecessor's last calls, a new leader locked `lives` in modes that also conflict with the lock that `ANALYZE` keeps on every table.

## Fix

Any mode that waits for those calls has that conflict. So `await_former_leaders` takes no lock: it watches `pg_locks` until the calls that it first saw there have ended. Later ones fail their test of the slot, as before.

The lock had two more uses. Leaders that begin together now take turns on the row of `judged`. And `begin_polling` no longer unsets `cleared` and puts it back, so a former leader's late call cannot restore an old value.

## What is left

A table's first use and an upgrade of the engine's schema still wait for such a transaction, since they alter tables that it has locked. The monitor's recheck of a table is put off too. The first two have expected failures in [`stalls.rs`](../../crates/postgres/tests/source/stalls.rs).

## Cost

A leader reads `pg_locks` two or three times as it begins.

## Test

`a_leader_begins_while_a_transaction_that_analyzed_every_table_is_open`, in [`stalls.rs`](../../crates/postgres/tests/source/stalls.rs).

## Second reading

A second model found no call of a former leader that gets past the new wait. A cluster lost nothing when its leaders were killed, paused and cut off, with or without `--poll-catalog`. No run held back a particular call.
