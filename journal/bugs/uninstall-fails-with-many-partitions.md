# `uninstall` failed with many partitions

A model's review of the operator's tools at `e2cbe868` found it, with `operator/uninstall-fails-with-many-partitions`.

- **How it showed.** With 8,000 synced partitions it failed with `out of shared memory`, and left everything but the slot.
- **Cause.** One transaction locked every partition to drop its trigger. It also locked every reader, and every entry of the publication.
- **Fix.** Each trigger has a transaction of its own, and readers and entries go about 200 at a time.
- **Test.** `more_partitions_than_one_transaction_can_lock_are_uninstalled` in `crates/postgres/tests/source/leftovers.rs`.
- **Cost.** The SQL that is printed for an administrator is longer.

Installing afresh over so many partitions is still one transaction, so that a refusal changes nothing. Run `uninstall` first.

**Second reading.** A second model read the fix, and found no fault.
