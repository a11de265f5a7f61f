# The application's updates failed for lack of a replica identity

## How it showed

`operations/doctors-script-makes-the-applications-writes-fail` and `source/new-partition-cannot-be-updated`. Postgres refused `UPDATE` and `DELETE` on a child of a table that the doctor's SQL had published, and on a partition with a deferrable key.

## Cause

Publishing a table takes in its children and partitions, but a child inherits no key, a partition does not inherit `REPLICA IDENTITY FULL`, and a deferrable key is no identity. The engine prepared partitions only of tables that it followed,
and a table that left without event triggers stayed in the publication.

## Fix

`doctor` does not publish a table that has children, which cannot be synced anyway, and gives an identity to each partition that lacks one before it publishes the table. If a published table comes to lack one later, it is taken out of the
publication, and comes back at its next use. The event triggers do that in the same command. Without them the monitor does it, once the stream has reached the migration.

## Cost

None. Without event triggers nothing of the engine's runs in the application's transaction, so a new partition with a deferrable key cannot be updated until the monitor's next round, which takes about a second.

## Tests

`crates/postgres/tests/source/identities.rs`.

## Second reading

**Without event triggers the new partition is still open,** for a second, or for as long as the engine is down. Refusing every partitioned table with a deferrable key was tried, and undone. It ended the
failures, but such a table could then not be synced at all on a hosted Postgres, and `source/new-partition-cannot-be-updated` no longer got past its first sync. That is worse than the bug.
One idea is left. The root could be published for inserts only, which need no identity, and each prepared partition for updates and deletes, since `pgoutput` combines the actions of its publications. That changes what joins, the checks and
the doctor take a published table to be, and has not been tried. It also needs a third publication, which before Postgres 18 a slot cannot name until it has passed its creation, and any slip in keeping the partitions published would lose
updates. A publication `FOR ALL TABLES` would still fail.

Two more were tried in psql on Postgres 15. A new partition does not inherit `REPLICA IDENTITY USING INDEX` either, so a second unique index on the root is no help.
**Publishing only the prepared partitions, and not their root, does end the failures,** and needs no third publication: the new partition was updated at once. But the slot then sent nothing of that partition, and named the other's changes by the partition
and not by the root. So the decoder would have to map each partition's columns, and only the catalog check would stand between a new partition's rows and their loss, even for one that is attached and dropped between two checks.
Twelve of the SQL scripts read which tables are published. We did not build it, since a slip would turn a failed update into a wrong answer.

`known_issue_without_event_triggers_a_new_partition_cannot_be_updated_at_once` shows it.
