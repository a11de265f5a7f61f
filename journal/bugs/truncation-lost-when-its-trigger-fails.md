# A partition's truncation was lost if its trigger failed

## How it showed

The independent check of `6299762` found it, with its script `partition-truncation-lost-when-its-trigger-fails`. The `TRUNCATE` committed, and live clients and new first syncs kept the rows for good, with no refetch.
It took a session with a `lock_timeout` while a `VACUUM FULL` was queued for the engine's table `facts`, or a truncation near the end of the stack. The second needs only the `TRUNCATE` privilege.

## Cause

The trigger swallowed its errors, as the event triggers do, and then tried to make the table leave. That writes to the same table, so it failed too, and that error was also swallowed.
An event trigger can afford this, since the catalog check finds what it missed. But a truncation leaves only a new file, which the check takes for a `VACUUM FULL`.

## Fix

If `facts` is locked, the trigger does not wait. It puts the table in doubt, by a row in `lapses`. The truncation writes the catalog, so the check finds that row before any later change is passed on, and the table leaves.
The trigger catches no other error. A truncation now commits with its event or with a doubt, or not at all.

**Cost.** A partition's `TRUNCATE` fails if the trigger cannot write, as on a full disk, or if `lapses` too is locked for longer than the session's `lock_timeout`. That is an exception to "the triggers make no command fail", which we prefer to a lost change.
The check must itself write to `facts`, so after such a truncation every client's changes wait for that lock, as reads do anyway. And as with any doubt, every client refetches if the check cannot place the departure, as after a crash of Postgres under a leader that polls.

## Tests

[`truncations.rs`](../../crates/postgres/tests/source/truncations.rs) has the deep stack, which saw no event before the fix, and the lock: with polling, with notices, and without event triggers.

## Second reading

The first fix ignored the session's `lock_timeout` and waited for `facts`. So a `TRUNCATE` could keep its partition locked through a whole backup, and the script hung. The doubt has replaced that wait.
The test that asserted the wait is replaced by two, which both run into a `statement_timeout` with the first fix.
No way was found, by reading, to commit a truncation without its event. A caught error or a timeout undoes both, a read-only transaction fails in the trigger, and disabling the trigger makes the table leave.
The event triggers could not quite afford to swallow their errors either: see [the next bug](roles-mislead-the-triggers.md).

## Third reading

Two more tests make the doubt while no engine runs, in each of the three modes. Two leaders in turn must then hear that the table has left, before any later change. After the promotion of a standby, a new epoch will also do. Nothing broke.
Without the doubt both fail, and so do the two tests that replaced the one of the wait. Those two are as strict as it was: the truncation is heard of, or does not happen.
