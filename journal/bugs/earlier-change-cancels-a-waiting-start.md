# An earlier change cancels a start that waits

Found by a model's review of the operator's tools at `ccd6d130`. Its script, [`deploys/earlier-change-cancels-a-waiting-start`](../../tests/known-issues/deploys/earlier-change-cancels-a-waiting-start.mjs), is expected to fail.

## How it shows

A paused node is signalled with a leaking file. Later another is restarted with a tight one, which waits for a migration. When the first resumes, both serve the leak, even after the migration.

## Cause

`State::take` gives up the file of the start at any change that arrives once the node has caught up, whatever its date.

Open.
