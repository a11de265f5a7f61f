# A cluster on new disks did not follow a restored dump

A second model's reading of [the refusal of another database at the log's address](another-database-at-the-same-address-takes-the-log.md) found this. Its script is `cluster-does-not-follow-a-restored-dump`.

## How it showed

A cluster was stopped, its database was dropped and restored from a dump, and its nodes were started with empty directories. No node led again, and every request got a 503. So it went if the nodes had the directories of `e2cbe868`. That build followed the new database in under 3 s.

## Cause

The new database has another oid, and no node could show that it had served the old one.

## Fix

The log names the run of the server that it was written from, and an address includes the database's name. If the same run now has another database at that address, the old one has been dropped or renamed, so any node may follow the new one.

## Cost

A pooler that gives two databases of one server the same name would pass for that, as it did at `e2cbe868`. The manual asks for a direct connection.

## What is left

If Postgres was also restarted or replaced, such nodes still refuse, until the stream `<name>_log` is deleted. We tried that remedy, and it works. They cannot tell this from a staging database that was restored from the same dump.

Each node logs the remedy. With two nodes, only about a quarter of the health checks had it, since the nodes take turns at the slot.

## Tests

In `claims.rs` of `ingest`: `a_database_that_is_made_again_on_the_running_server_is_followed_by_a_node_with_a_new_disk`, and `known_issue_a_dump_that_is_restored_on_a_new_server_is_followed_by_a_node_with_a_new_disk` for what is left.

## Second reading

A second model read the change and ran its tests, and found no fault.
