# After a canary, a restart with a new file leaves the other nodes loose

Found by a model's review of the operator's tools at `ccd6d130`. Its script, [`deploys/restart-after-a-canary-leaves-the-others-loose`](../../tests/known-issues/deploys/restart-after-a-canary-leaves-the-others-loose.mjs), is expected to fail.

## How it shows

A new node runs with a tighter file, which is the first with a pool. A restart of an old node with that file then changes no other, and nor does a signal to it.

## Cause

`State::decide` has a node that finds its own file in the catalog join that version. Nothing records that its former file was replaced.

Open.
