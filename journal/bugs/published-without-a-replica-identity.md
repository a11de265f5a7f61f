# The application's updates failed for lack of a replica identity

## How it showed

`operations/doctors-script-makes-the-applications-writes-fail` and `source/new-partition-cannot-be-updated`. Postgres refused `UPDATE` and `DELETE` on a child of a table that the doctor's SQL had published, and on a partition with a deferrable key.

## Cause

Publishing a table takes in its children and partitions, but a child inherits no key, a partition does not inherit `REPLICA IDENTITY FULL`, and a deferrable key is no identity. The engine prepared partitions only of tables that it followed,
and a table that left without event triggers stayed in the publication.

## Fix

`doctor` does not publish a table that has children, which cannot be synced anyway, and gives an identity to each partition that lacks one before it publishes the table. If a published table comes to lack one later, it is taken out of the
publication, and comes back at its next use. The event triggers do that in the same command. Without them the monitor does it, once the stream has reached the migration.

Without event triggers nothing of the engine's runs in the application's transaction, so a new partition with a deferrable key could not be updated until the monitor's next round, or for as long as the engine was down. Postgres has no
setting that gives a new partition an identity. So such a table is refused, and is taken out of the publication if it is there.

## Cost

Without event triggers, a partitioned table with a deferrable key cannot be synced. If an owner drops a published table's key or makes it deferrable, and adds a partition before the monitor has run, updates of that partition
fail until it does. No code of the engine's can run in between.

## Tests

`crates/postgres/tests/source/identities.rs`.

## Tests that changed

`without_event_triggers_a_table_whose_new_partition_has_no_identity_is_withdrawn` began by following a table with a deferrable key, which is now refused. It now makes the key deferrable after the join, and asserts the same.
