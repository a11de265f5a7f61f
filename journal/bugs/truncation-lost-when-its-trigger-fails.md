# A partition's truncation was lost if its trigger failed

## How it showed

The independent check of `6299762` found it, with its script `partition-truncation-lost-when-its-trigger-fails`. The `TRUNCATE` committed, and live clients and new first syncs kept the rows for good, with no refetch.
It took a session with a `lock_timeout` while a `VACUUM FULL` was queued for the engine's table `facts`, or a truncation near the end of the stack. The second needs only the `TRUNCATE` privilege.

## Cause

The trigger swallowed its errors, as the event triggers do, and then tried to make the table leave. That writes to the same table, so it failed too, and that error was also swallowed.
An event trigger can afford this, since the catalog check finds what it missed. But a truncation leaves only a new file, which the check takes for a `VACUUM FULL`.

## Fix

The trigger ignores the session's `lock_timeout`, and catches nothing. A truncation now commits with its event, or not at all.

**Cost.** A partition's `TRUNCATE` waits for as long as `facts` is locked, and fails if the trigger cannot write, as on a full disk. That is an exception to "the triggers make no command fail", which we prefer to a lost change.

## Tests

Both tests in [`truncations.rs`](../../crates/postgres/tests/source/truncations.rs) saw no event before the fix.

## Second reading

The script ends its backup only after the `TRUNCATE`, which now waits for that backup, so it stops at its own timeout. A copy that ends the backup after a second passes. The wait keeps the partition locked.
No way was found, by reading, to commit a truncation without its event. A caught error or a timeout undoes both, a read-only transaction fails in the trigger, and disabling the trigger makes the table leave.
The event triggers could not quite afford to swallow their errors either: see [the next bug](roles-mislead-the-triggers.md).
