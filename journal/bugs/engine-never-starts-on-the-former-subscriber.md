# The engine never started on a former subscriber

A model's review of the operator's tools at `e2cbe868` found it, with `operator/engine-never-starts-on-the-former-subscriber`.

- **How it showed.** After a move by logical replication, the engine failed with `operator does not exist: oid = text`, and `doctor` said that the database was ready.
- **Cause.** The text-only tables that the manual has a subscriber make were taken for an unfinished installation.
- **Fix.** A schema that has our tables and none of our functions is replaced. While a subscription feeds it, the engine and the doctor refuse, and say why.
- **Test.** `the_tables_made_for_a_subscriber_are_replaced_once_nothing_feeds_them` in `crates/postgres/tests/source/grants.rs`.
- **Cost.** None.

**Second reading.** A second model read the fix, and found no fault.
