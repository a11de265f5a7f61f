# A new primary key ended queries that need the old one to be unique

A model's test of the operator's tools at `e2cbe868` found this. Its script is `maintenance/new-primary-key-ends-queries-that-need-the-old-one-unique`.

## How it showed

After `ALTER TABLE users ADD UNIQUE (id), DROP CONSTRAINT users_pkey, ADD PRIMARY KEY (org, id)`, queries with a `one` relation or a scalar subquery got a 400 that asked for the unique index that was there. New clients were refused for 58 s. So was any query that came within a minute of the unique index that it needs.

## Cause

A table's unique keys are among its statistics, which only a revision changed, once a minute.

## Fix

A table with a new primary key takes its statistics from the migration, as one that joins does. Its clients refetch anyway.

And before a node refuses a query for want of a unique key, it asks for its tables to join again. For a table that has joined, the leader then reads the unique keys, and commits a revision if they have changed. An earlier leader answers that call too, so the peer protocol is as it was.

## Cost

Such a refusal takes a read of Postgres's catalog for each table. Requests share it, and at most four run at once. While nobody leads, the refusal is a 503.

## Tests

`a_new_primary_key_comes_with_the_unique_keys_of_its_time`, in `migrations.rs` of `postgres`, and `a_query_that_needs_a_new_unique_index_is_served_at_once`, in the end-to-end tests.

## Second reading

Another model read the fix and found no fault. It ran no script of its own.
