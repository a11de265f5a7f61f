# A locked table holds up the tightening of another shape

Found by a model's review of the operator's tools at `ccd6d130`. Its script, [`deploys/locked-table-holds-up-a-tightening`](../../tests/known-issues/deploys/locked-table-holds-up-a-tightening.mjs), is expected to fail.

## How it shows

An unchanged shape names a locked table, which is not synced yet and has an index on an expression. A signal changes nothing until the lock ends, and the node gives no warning. A restart with the new file serves nothing.

## Cause

`Keeper::check_changes` checks the unchanged shapes too. The warnings are written only once an instruction has ended.

Open.
