# A damaged record brings back a replaced file

Found by a model's review of the operator's tools at `ccd6d130`. Its script, [`deploys/damaged-record-brings-back-a-replaced-file`](../../tests/known-issues/deploys/damaged-record-brings-back-a-replaced-file.mjs), is expected to fail.

## How it shows

One bit of the revision in a stopped node's `shapes-in-force.json` is flipped. When it starts, every node serves the replaced file, and ignores the operator's next revisions.

## Cause

The record has no checksum, and its revision is not compared with its text. The node gives it to the leader.

Open.
