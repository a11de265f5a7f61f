# An upgraded node brings its shapes along

Found by a model's review of the operator's tools at `ccd6d130`. Its script is `deploys/upgraded-node-brings-its-shapes-along`.

## How it showed

Staging's shapes were last changed by `e2cbe868`. After the upgrade, one of its nodes is moved to production with its data directory, and production serves staging's file. That was seen with the real release. The script imitates the record that the upgrade leaves.

## Cause

A version of `e2cbe868` names no database, and `Leadership::merge_shapes` gives it one only in Postgres. So [the earlier fix](moved-node-brings-its-shapes-along.md) does not apply until the next change.

## Fix

The leader logs such a version once more, with its database. A record that names none counts only if the catalog has its version, and is otherwise treated as another database's. So if the log is deleted during the upgrade, a node whose file is out of date answers 503 for the shapes that differ.

## Test

`a_record_that_names_no_database_or_is_damaged_puts_nothing_in_force`, in [`shape_origins.rs`](../../crates/sharedview/tests/protocol/shape_origins.rs), and `a_version_of_the_last_release_is_given_its_database_once`, in [`named_shapes.rs`](../../crates/model/src/named_shapes.rs).

## Second reading

A second model read the fix, and found no fault in it.
