# A primary key that Postgres was not enforcing gave wrong rows (one case is open)

## How it showed

The independent check of `6299762` found it, with its script `primary-key-that-does-not-hold`. A duplicate key was committed, and then deleted. Clients were sent an insert of a key that they held, and then lost the row that survived.

## Cause

The engine asked only whether the table has a primary key. `ALTER TABLE ONLY` gives a partitioned table one that is invalid, and enforces nothing, until each partition's index has been attached.

## Fix

`why_unsupported` refuses a table while its primary key, or a partition's, is invalid. A followed table leaves when it gets such a key. **Cost:** its clients get a 400 until the key is valid.

## Tests

`a_table_is_refused_while_its_primary_key_is_invalid`, in [`primary_keys.rs`](../../crates/postgres/tests/source/primary_keys.rs). The table joined before the fix.

## Second reading

The script's case `invalid` passes. An invalid key on a partition that is itself partitioned is refused too. The indexes that `REINDEX CONCURRENTLY` leaves invalid are not primary, so they refuse nothing. Those two were only read.

## A deferrable key

**This is open.** Postgres checks a `DEFERRABLE` key in a trigger of its own. That does not fire under `session_replication_role = replica`, or after a superuser's `DISABLE TRIGGER ALL`, so a duplicate can commit. The script's case `replica` shows it.
The log does not say that a write went unchecked, and the engine does not hold a table's keys, so the stream cannot tell. A key that is not deferrable is checked by its index, and is safe.

Refusing such tables was [tried before, and undone](published-without-a-replica-identity.md). Two more cures were tried in psql on Postgres 15:

- **Make Postgres's own trigger always fire.** The duplicate was then refused. But only a superuser may do that, and it stopped a subscription for good: the subscriber applied `UPDATE t SET id = 3 - id` one row at a time, and failed at the first.
- **A deferred trigger of our own, which looks for a second row and makes the table leave.** Two sessions that committed one key together both saw only their own row.

Neither finds a duplicate from before the table joined. What is left to try is a trigger that makes the table leave at every unchecked write, with a scan for duplicates at each join. A subscriber's table would then refetch at every commit.

The expected failure is `known_issue_a_deferrable_key_can_get_a_second_row`.
