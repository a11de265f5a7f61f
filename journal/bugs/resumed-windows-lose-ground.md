# Windows that resumed lost ground to the log

## How it showed

A window that was ten times as far behind took a hundred times as long to resume (`store/window-resume-is-quadratic`). Forty windows that resumed over a busy team never caught up (`late/resumed-windows-lose-ground`).

## Cause

- Each ordered read at an old position scanned all the group's later history, to find what its few rows had been.
- A group with many later changes had them sorted on disk again for each position at which it was read.
- A client waited only 50 ms for a similar cohort. Pages that took longer than that were therefore not shared, which made them slower still.
- A window's margin was kept for its next page for only 2 to 4 s. Once pages took longer, each began by reading the window at an old position, which made them longer still. So did each page that had not reached a client.
- Each window was first read at its own position. Forty windows made forty reads of 50,000 groups, and each read looked in the history of every group that had changed since.

## Fix

An ordered read stops scanning when it has found its rows, or after 16 chunks. It then looks them up in the undo that other reads use. An undo on disk serves later positions too, and a read of it seeks past the changes that it does not need.

Clients that are more than 16 MiB of log behind wait for up to 2 s to share a page. A window's margin now waits with its client's request, and a page does not read the windows that it has not reached.

If a cohort's windows reach over 1,000 values, those that have no margin all open at the cohort's start, so they share one read. Each is then given only the events after its own position.

**What is left.** On five cores that other work shared, the forty were current after 6.8 s under load, where they had lost ground and needed 53 s. One alone took 3.5 s on those cores, and 1.2 s on idle ones.
The first client to come back has a cohort to itself, and the rest wait up to 2 s for it, so together they need about twice as long as one. They have not been timed on idle cores since, so
[our copy of the script](../../tests/known-issues/late/resumed-windows-lose-ground.mjs), which asks for 2 s, is still expected to fail.
The store could also keep each group's first key for a span of positions, which would make the one read that is left cheap. That has not been tried.

## Cost

Such a client can wait that long behind a slow cohort of its own plan. An ordered read behind a long history now writes an undo to disk.
A window that opens before its own position can meet a row that fails its filter there, and is then read again from its own.

## Tests

`old_positions.rs` in the store's tests counts the bytes that are read and written. Two tests in the engine's `backlogs.rs` count cohorts, and the reads of windows. One in `large_views.rs` counts the reads of a team for twenty windows.

## Second reading

The shared undo was read against retention, lost shards, migrations and shared rows, and the margins against pages that pass a request over or are tried again. Nothing broke.
The store's model, whose smallest chunks put undos on disk, passed 250 seeds in each of its modes. Both tests in `old_positions.rs` fail if an undo serves only its own position. The forty windows were not timed again.
A third reader found that a window which opened at its cohort's start had to refetch for a failing row that had gone before its own position. It now tries once more from that position
(`a_window_is_not_refused_for_a_row_that_had_gone_before_its_own_position`).
A fourth read that mend. A member is tried again at most once, and from its own position, so it can neither loop nor miss a change. By reading, two clients of the very same window still open it at the earlier of their positions,
so the later can have a needless refetch. No new case was run.
