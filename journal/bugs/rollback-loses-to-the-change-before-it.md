# A rollback loses to the change before it

Found by a model's review of the operator's tools at `ccd6d130`. Its script, [`deploys/rollback-loses-to-the-change-before-it`](../../tests/known-issues/deploys/rollback-loses-to-the-change-before-it.mjs), is expected to fail.

## How it shows

While no leader runs, one node is signalled with a new file, and then another with a file that was in force earlier. If the rollback reaches the leader first, every node ends with the new file.

## Cause

`ShapesVersion::is_after` ignores the dates if one version lists the other's file as replaced. [The earlier fix](rollback-is-undone-by-the-change-that-it-followed.md) covers only a signal with the file that is in force.

Open.
