# After a move, a restart with a new file leaves the other nodes loose

Found by a model's review of the operator's tools at `ccd6d130`. Its script, [`deploys/restart-after-a-move-leaves-the-others-loose`](../../tests/known-issues/deploys/restart-after-a-move-leaves-the-others-loose.mjs), is expected to fail.

## How it shows

After a move to another database with a new log, the first node starts with a tighter file. The others serve the replaced one for good, with no warning. It takes files with no pool and no revision.

## Cause

`ShapesInForce::reject_recalled` forgets the version in the data directory, since it names another database. The new file then replaces nothing.

Open.
