# Windows that resumed lost ground to the log

## How it showed

A window that was ten times as far behind took a hundred times as long to resume (`store/window-resume-is-quadratic`). Forty windows that resumed over a busy team never caught up (`late/resumed-windows-lose-ground`).

## Cause

- Each ordered read at an old position scanned all the group's later history, to find what its few rows had been.
- A group with many later changes had them sorted on disk again for each position at which it was read.
- A client waited only 50 ms for a similar cohort. Pages that took longer than that were therefore not shared, which made them slower still.
- A window's margin was kept for its next page for only 2 to 4 s. Once pages took longer, each began by reading the window at an old position, which made them longer still. So did each page that had not reached a client.

## Fix

An ordered read stops scanning when it has found its rows, or after 16 chunks. It then looks them up in the undo that other reads use. An undo on disk serves later positions too, and a read of it seeks past the changes that it does not need.

Clients that are more than 16 MiB of log behind wait for up to 2 s to share a page. A window's margin now waits with its client's request, and a page does not read the windows that it has not reached.

**What is left.** The forty windows have been tried only on four cores that were shared with other work, and had none idle. There 22 of them were not current after 30 s of load, and all were 13 s after it ended.
Most of the time goes on each window's first read of 50,000 groups at an old position, which looks in the history of every group that has changed since.

On 24 mostly idle cores, `61b2d8a` passes the original script: all forty are current after 13.2 s, under load. That is still late, so [our copy](../../tests/known-issues/late/resumed-windows-lose-ground.mjs) now also asks for 2 s, and is expected to fail.

## Cost

Such a client can wait that long behind a slow cohort of its own plan. An ordered read behind a long history now writes an undo to disk.

## Tests

`old_positions.rs` in the store's tests counts the bytes that are read and written. Two tests in the engine's `backlogs.rs` count cohorts, and the reads of windows.

## Second reading

The shared undo was read against retention, lost shards, migrations and shared rows, and the margins against pages that pass a request over or are tried again. Nothing broke.
The store's model, whose smallest chunks put undos on disk, passed 250 seeds in each of its modes. Both tests in `old_positions.rs` fail if an undo serves only its own position. The forty windows were not timed again.
