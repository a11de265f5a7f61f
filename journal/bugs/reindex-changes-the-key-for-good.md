# A rebuilt index changed a table's key for good

A model's review of the engine's assumptions at `e2cbe868` found this. Its script is `assumptions/reindex-changes-the-key-for-good`.

## How it showed

A table had no primary key, and unique indexes on `id` and on a hidden token. After `REINDEX INDEX CONCURRENTLY` of the first, the token was the key, and every shape that left it out got a 400. A dump's restore did the same.

## Cause

The key was the index with the lowest oid, and a rebuilt index has a new one.

## Fix

The new table `key_choices` remembers the columns that have been a table's key, by number and by name, and an index on the earliest of those comes first. A join writes it, and so does the monitor, which covers renames and the tables that an earlier release joined.

We weighed an order that a rebuild keeps, such as the columns' numbers. That needs no memory, but the upgrade, or a new index, could then have changed a key.

## Cost

A subscriber to a publication `FOR ALL TABLES` needs the new table. If a key's index is dropped, and made again much later, the key moves back to it.

## What is left

The rebuild still costs [one refetch](default-on-a-key-column-makes-clients-refetch.md#what-is-left). A new installation, or a dump without the engine's schema, goes by the oids again. So do commands such as `shapes check`, if the role that installed the engine lacks the rights of theirs.

## Tests

`the_key_stays_when_its_index_is_rebuilt`, in `unique_keys.rs` of `postgres`. Our first version broke those commands for such tables, since they run without the engine's schema. A test of subscribers caught that.

## Second reading

Another model upgraded from `e2cbe868` and `37179653`, with and without event triggers. The key and its clients' rows stayed. The key also stayed through a rebuild and through `pg_dump` with a restore, and `uninstall` left no schema. It ran no subscriber.
