# A new container with a bad file says that it is ready

Found by a model's review of the operator's tools at `ccd6d130`. Its script, [`deploys/new-container-with-a-bad-file-says-that-it-is-ready`](../../tests/known-issues/deploys/new-container-with-a-bad-file-says-that-it-is-ready.mjs), is expected to fail.

## How it shows

A second process with an empty directory answers 202, although its file names a missing column. Once the old one has been ended, it fails its health check until the file is mended.

## Cause

[The earlier fix](standby-with-a-bad-file-says-that-it-is-ready.md) checks a standby's file only if its directory shows the file to be new.

Open.
