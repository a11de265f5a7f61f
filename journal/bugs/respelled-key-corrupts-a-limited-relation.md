# A key that changed only its text corrupted a relation with a limit

## How it showed

A model's test of related rows and the clock at `e2cbe868` found it. Its script is `clock/respelled-key-corrupts-a-limited-relation`. After `SET size = trim_scale(size)` on a primary key, a relation with `limit: 3` was empty where Postgres had three rows, for live and new clients. It took a group of over 16 rows, and a key of `numeric`, `interval`, `bpchar` or `float8`.

## Cause

The engine keeps a large group's places in a map from sort key to primary key, which spans several positions. A sort key holds the key's value, but rows are told apart by its text. So 1.0 and 1 had one entry, and the position at which the other spelling was present found no row there.

## Fix

The places are a set of pairs of sort key and primary key.

I read the other two structures that are keyed by a sort key alone. A store's sorted run is of one position, and removes all old keys before it adds new ones. A summary's list has the position in its key, and handles the delete and the insert in either order.

## Cost

A client that saved such a relation under an earlier build may have wrong rows. So a query refetches once at the upgrade if it has an ordered relation whose primary key is of a type with several texts for one value.

## Tests

`a_relation_with_a_limit_follows_keys_that_change_only_their_text` in the protocol tests.

## Second reading

Another model read the change and found no fault, but tried no new case on the real system.
