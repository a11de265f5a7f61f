# The upgrade stopped a subscriber to all tables

A second model's reading of [the fix for a key that moves](key-moves-at-the-upgrade-or-when-its-primary-key-goes.md) found it. Its script is `upgrade-stops-a-subscriber`. It was in no release.

- **How it showed.** A subscriber to a publication `FOR ALL TABLES` was prepared under `e2cbe868`, as the manual said. It stopped replicating the application's tables once the new build had started, although `doctor` had said that the engine could start.
- **Cause.** The upgrade adds the table `key_choices` and the column `watched.key_indexes`, and a subscriber stops at what it lacks. The manual said only to add what upgrades bring, and its query cannot list that beforehand.
- **Fix.** Beside such a publication and another program's `pgoutput` slot, the engine refuses to upgrade, and `doctor` withholds the upgrade's script. Both print the SQL for subscribers, and a `COMMENT` that lets the upgrade go ahead. All of it can be run while the old nodes serve. A comment is no part of the schema's checksum, so no client refetches.
- **Cost.** Postgres does not say which publication a slot reads, or who reads it. So the comment is also needed beside Debezium. An operator who skips `doctor` has no engine until then.
- **What is left.** The engine takes the operator's word. The check names this upgrade's column, so the next new column needs its own. The fix has had no second reader. The script also passes with a subscriber made from a dump of the schema, but was not run with a role that is no superuser.
- **Test.** `an_upgrade_waits_until_subscribers_have_its_new_table_and_column`, in `subscribers.rs` of `postgres`.
