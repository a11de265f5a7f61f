# The package resumed for ever, with no progress and no error

## How it showed

`access/channel-never-passes-a-large-row-on-a-slow-link` and `access/channel-over-its-limit-stalls-every-shape`.

## Cause

Six seconds without a whole frame were taken for a dead node, however many bytes had come. And every `closed` frame was a reason to resume with the same shapes, even if they were why.

## Fix

- Over POST, any bytes count as a sign of life. A WebSocket tells nothing of a frame until its end, so each one that opens and then falls silent doubles the time that the next is given, until a checkpoint shows progress.
- The package refuses the 1,001st shape itself, with a 400. If a node closes a WebSocket for a frame that is malformed or too long, the shapes that were joining get the status that a POST would.

## Cost

Over a WebSocket, a row that takes over 6 s to download is begun more than once, which at most triples its time. If two nodes fall silent with no checkpoint between, the second takes 12 s to notice.

## Tests

`tests/clients/package.mjs`: "a frame that takes longer than a heartbeat…", "one shape too many…" and "a shape that is too long…".

## Second reading

Read the doubling for a repeated first checkpoint and for a fall back to POST, and each code with which a node closes a channel. None resumes without progress. Nothing broke.
