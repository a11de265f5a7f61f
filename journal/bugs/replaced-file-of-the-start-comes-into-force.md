# A file that was replaced after the start comes into force

Found by a model's review of the operator's tools at `ccd6d130`. Its script, [`deploys/replaced-file-of-the-start-comes-into-force`](../../tests/known-issues/deploys/replaced-file-of-the-start-comes-into-force.mjs), is expected to fail.

## How it shows

A serve node starts with a leaking file that waits for a migration. The operator mends the file and signals the node. When the migration runs, every node serves the leaking file, which no disk has.

## Cause

After any refusal, `Keeper::take_changes` retries the file of the start, and not the last one that it was given.

Open.
