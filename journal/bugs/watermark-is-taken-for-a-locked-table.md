# A wait to write the watermark was taken for a locked table

A read [waits 2 ms for a lock](../../crates/postgres/src/locks.rs), so that a locked table holds up no other. That limit also covered the read's last step, which inserts its watermark into `facts`. A session that adds a page to a table locks it against others that must do so, and on a busy server it can hold that lock for longer. The read then failed after it had sent its rows, and its table counted as "locked by a long transaction". Callers try again, so this cost time and no wrong answer.

`reads_of_every_priority_together_leave_half_of_the_locks` failed so once in CI, and once in twelve copies on one core. We first blamed the lock under which a table's reader is prepared. Postgres's log said "waiting for ExclusiveLock on extension of relation", in the insert into `facts`.

## Fix

`end_read` has a `lock_timeout` of 500 ms. The read holds its table's lock by then, so this stays under the usual `deadlock_timeout`, and the engine is the one that gives way.

## Limits

Two rarer inserts still wait only 2 ms: that of a connection's first read of a table, and the second watermark of a read through a view.

## Tests

`a_fill_waits_for_its_turn_to_write_the_watermark`, in [`reads.rs`](../../crates/postgres/tests/source/reads.rs).
