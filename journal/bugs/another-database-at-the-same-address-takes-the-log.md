# Another database at the same address took a log that had no leader

The documents admitted this at `e2cbe868`. It has no script.

## How it showed

Production and staging each reach their database through a proxy on `localhost`, and share NATS and a `--name`. If staging's ingest node started while production's was being restarted, it took the log, and production's clients got staging's rows.

## Cause

Having one of the log's addresses counted as the operator's sign that one database had replaced the other.

## Fix

A node notes the databases for which it has led or stood by, in the file `databases` of its data directory. At an address that the log already has, it takes the log for another database only if it has served the log's own, or if the log's own server is still running there. Otherwise it keeps trying, and its health check says what to do. A URL with a new address is judged as before.

## Cost

Availability: if a cluster's database is replaced at the same address, as by `pg_upgrade` or a dump that is restored on a new or restarted server, and no ingest node has kept its data directory, the operator must delete the stream `<name>_log`. So they must if the engine is upgraded in the same stop, since earlier builds wrote no such file. A single process is not affected.

## What is left

A physical copy at the same address, such as a snapshot of the disk, still takes over. No engine can refuse it. It shows the same system identifier, database, timeline and slot, and another time of starting, and so does production's own server after a restart. If a node with an empty directory refused that, a cluster without lasting disks would not survive a restart of everything.

## Tests

In `claims.rs` of `ingest`: `another_database_at_the_same_address_takes_no_log_that_has_no_leader` and `a_database_that_is_replaced_in_place_is_followed_by_a_node_that_has_led_or_stood_by`. `known_issue_a_physical_copy_at_the_same_address_takes_no_log_that_has_no_leader` shows what is left.

## Second reading

Another model replaced the database of real clusters. Running nodes followed a restored dump, and so did stopped ones of which one had kept its directory, and a single process. Nodes with their directories followed `pg_upgrade` from 15 to 18. But nodes with new disks, or with those of `e2cbe868`, [never followed a restored dump](cluster-does-not-follow-a-restored-dump.md). That is mended if Postgres has kept running. We kept the fix, since another database's rows are worse than a refusal that names its remedy.
