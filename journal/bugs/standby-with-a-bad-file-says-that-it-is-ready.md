# A standby with a bad file says that it is ready (open)

Found by a model's review of the operator's tools at `37179653`. Its script, [`upkeep/standby-with-a-bad-file-says-that-it-is-ready`](../../tests/known-issues/upkeep/standby-with-a-bad-file-says-that-it-is-ready.mjs), is expected to fail.

## How it shows

A second process starts with a file that adds a shape whose table does not exist yet, or whose limit is too large. It answers 202, so the deploy stops the first process. It then fails its health check until the file fits. That breaks promises D88 and P81.

## Cause

A standby runs only `Keeper::check_at_start`, which looks for typos. The whole check, on which the node's health depends, runs after the takeover.

Open.
