# A primary key that Postgres was not enforcing gave wrong rows

## How it showed

The independent check of `6299762` found it, with its script `primary-key-that-does-not-hold`. A duplicate key was committed, and then deleted. Clients were sent an insert of a key that they held, and then lost the row that survived.

## Cause

The engine asked only whether the table has a primary key. `ALTER TABLE ONLY` gives a partitioned table one that is invalid, and enforces nothing, until each partition's index has been attached.

## Fix

`why_unsupported` refuses a table while its primary key, or a partition's, is invalid. A followed table leaves when it gets such a key. **Cost:** its clients get a 400 until the key is valid.

## Tests

`a_table_is_refused_while_its_primary_key_is_invalid`, in [`primary_keys.rs`](../../crates/postgres/tests/source/primary_keys.rs). The table joined before the fix.
