# Reads of many partitions made the application's writes fail

A model's search of field reports at `4bf6f264` found it, with `field/reads-of-many-partitions-make-the-applications-writes-fail`.

- **How it showed.** During first syncs of a table with 1,461 partitions, 1.7% of inserts into another table failed with `out of shared memory`.
- **Cause.** Each read locked every partition and index, eight reads ran at once, and the server has one table of locks.
- **Fix.** [Reads share half of that table](../lock-room.md), and a large table is read in ranges of its partition key. What cannot be sliced is refused, and `doctor` prints the setting.
- **Tests.** [`lock_room.rs`](../../crates/postgres/tests/source/lock_room.rs) counts the locks that stopped reads of every priority hold, and compares sliced reads with Postgres's own answer.
