# An upgraded node brings its shapes along

Found by a model's review of the operator's tools at `ccd6d130`. Its script, [`deploys/upgraded-node-brings-its-shapes-along`](../../tests/known-issues/deploys/upgraded-node-brings-its-shapes-along.mjs), is expected to fail.

## How it shows

Staging's shapes were last changed by `e2cbe868`. After the upgrade, one of its nodes is moved to production with its data directory, and production serves staging's file. That was seen with the real release. The script imitates the record that the upgrade leaves.

## Cause

A version of `e2cbe868` names no database, and `Leadership::merge_shapes` gives it one only in Postgres. So [the earlier fix](moved-node-brings-its-shapes-along.md) does not apply until the next change.

Open.
