# A subscriber that began from a full copy stopped for ever

Found by a second model's reading of [the fix for a subscriber's shapes](move-by-logical-replication-loses-the-shapes.md). `e2cbe868` has it too. Its scripts are `copied-subscriber-stops` and `chained-subscriber-stops`.

## How it showed

A database with the engine's schema is dumped with its rows, and the copy subscribes to a publication `FOR ALL TABLES`. At the publisher's next migration the subscription fails for ever, with "could not identify an equality operator for type pg_snapshot". A dump of the schema alone was safe.

## Cause

The engine's tables without a key have `REPLICA IDENTITY FULL`, so a subscriber finds a row by comparing every column. A dump restores the rows before the trigger that would skip them. `judged` had a `pg_snapshot`, and `inferred` and `facts` had `json`, and neither type has an equality. The second script shows the stop at a kept time in `facts`, on a subscriber of a subscriber. Only the test covers `inferred`.

## Fix

All three columns are text. The upgrade rewrites those small tables, and no client refetches. This replaces the renaming of rows in `skip_row`, which covered only the shapes, and not a subscriber's subscriber.

## What it costs

A build of schema 35 works on the new schema. A leader of schema 36, which was never released, cannot read the kept shapes, so a change of them waits for its successor.

Nothing at the publisher can mend a full copy that was made before the upgrade. But the upgrade from schema 35 [waits until the operator has run some SQL on each subscriber](upgrade-stops-a-subscriber.md), and since schema 39 that SQL also changes the three types. `4bf6f264` left that out, and gave a `TRUNCATE` as an upgrade step.

## Tests

`a_subscriber_that_began_from_a_full_dump_goes_on`, which also compares the rows of every table that has no key, `so_does_one_from_an_earlier_releases_dump`, and `columns_with_no_equality_become_text_and_the_history_goes_on`, in [`subscribers.rs`](../../crates/postgres/tests/source/subscribers.rs).
