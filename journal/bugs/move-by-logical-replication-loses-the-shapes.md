# A subscriber lost the shapes in force, or stopped at their next change

A model's review of the operator's tools at `ccd6d130` saw the loss once. The stop was found while mending that. Neither has a script.

## How it showed

A deployment with no log and no data directories moved to a database that a subscription had filled. A node that started with a lower revision served it, and was healthy.

If the subscriber began from a full dump, it had the versions. But its subscription then failed for ever at the next change of the shapes, with "could not identify an equality operator for type json".

## Cause

The trigger `skip_restored_rows` dropped whatever a subscription inserted, the row of `facts` with the versions included. Each change also deletes the former row. `facts` has `REPLICA IDENTITY FULL`, so a subscriber that had a row with the same `history` went on to compare the JSON.

## Fix

The trigger lets that row in, and [the column is text](copied-subscriber-stops.md), which can be compared. After a move the versions are hearsay, as after a dump. A subscriber whose copy of the schema is older than 37 keeps the old trigger.

## Test

`a_subscriber_follows_changes_of_the_shapes_and_keeps_the_last_for_a_move`, in [`shape_origins.rs`](../../crates/sharedview/tests/protocol/shape_origins.rs).

## Second reading

The first fix renamed the subscriber's rows, so that no deletion matched them. Three other kinds of row stopped a subscriber in the same way, so the types were changed instead.
