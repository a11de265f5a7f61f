# Windows that resumed lost ground to the log

## How it showed

A window that was ten times as far behind took a hundred times as long to resume (`store/window-resume-is-quadratic`). Forty windows that resumed over a busy team never caught up (`late/resumed-windows-lose-ground`).

## Cause

- Each ordered read at an old position scanned all the group's later history, to find what its few rows had been.
- A group with many later changes had them sorted on disk again for each position at which it was read.
- A client waited only 50 ms for a similar cohort. Pages that took longer than that were therefore not shared, which made them slower still.
- A window's margin was kept for its next page for only 2 to 4 s. Once pages took longer, each began by reading the window at an old position, which made them longer still. So did each page that had not reached a client.
- Each window was first read at its own position. Forty windows made forty reads of 50,000 groups, and each read looked in the history of every group that had changed since.

With those mended, the forty needed 7 s in one run, and in another had gained nothing after 10 s. A trace of the cohorts showed three more causes:

- Every page of changes searched the index for each of the 50,000 groups, which took 200 ms for 0.6 s of log.
- The read that opens the windows still looked in the history once for each changed group, which took 1.7 to 2.6 s.
- A cohort began the moment that the last one ended, before that one's members could ask again. So two sets of clients took turns for ever to read the same pages.

## Fix

An ordered read stops scanning when it has found its rows, or after 16 chunks. It then looks them up in the undo that other reads use. An undo on disk serves later positions too, and a read of it seeks past the changes that it does not need.

Clients that are more than 16 MiB of log behind wait for up to 2 s to share a page. A window's margin now waits with its client's request, and a page does not read the windows that it has not reached.

If a cohort's windows reach over 1,000 values, those that have no margin all open at the cohort's start, so they share one read. Each is then given only the events after its own position.

A query of 2,048 groups or more now *sweeps* the history (`history/merge.rs`). It reads each segment's blocks in their order, and goes back to the index when fewer than one record in 32 is wanted, or inside a large transaction.
Such a page took 25 ms.

The opening read needs only a key for each group that is no later than its first (`replica/ordered/first_keys.rs`). It takes the cached first key of a later position, and lowers it to the old rows of one sweep. That took 0.4 to 0.6 s.

A cohort of clients that are far behind waits up to 0.15 s for the members of the last. Members that were passed over no longer make the others wait.

**What is left.** The forty come back over 2 s, and were current after 4.1 and 4.2 s under load. One alone took 0.9 and 1.5 s. That was on five or six cores of a machine whose other threads were all busy, in a build without LTO.
Our copy of the script allows 4 s, so it is still expected to fail. Clients that keep arriving make four openings in a row, and five pages follow.
The later changes for [resumes across large transactions](resumes-across-large-transactions.md) made no difference here. On four cores, the last was current 3.1 s after the first came back, with them and without.

## Cost

A client that is far behind can wait 2 s behind a slow cohort of its own plan, and 0.15 s before each page if others do not come back. An ordered read behind a long history now writes an undo to disk.
A window that opens before its own position can meet a row that fails its filter there, and is then read again from its own.

## Tests

`old_positions.rs` in the store's tests counts the bytes that are read and written. Without the sweep, two of them read 28 MB where they are allowed 0.1 and 1. The store's model and the simulation sweep even a few groups, since their chunks are small. Three tests in the engine's `backlogs.rs` count cohorts, and the reads of windows. One in `large_views.rs` counts the reads of a team for twenty windows.

## Second reading

The shared undo was read against retention, lost shards, migrations and shared rows, and the margins against pages that pass a request over or are tried again. Nothing broke.
The store's model, whose smallest chunks put undos on disk, passed 250 seeds in each of its modes. Both tests in `old_positions.rs` fail if an undo serves only its own position.
A third reader found that a window which opened at its cohort's start had to refetch for a failing row that had gone before its own position. It now tries once more from that position
(`a_window_is_not_refused_for_a_row_that_had_gone_before_its_own_position`).
A fourth read that mend. A member is tried again at most once, and from its own position, so it can neither loop nor miss a change. By reading, two clients of the very same window still open it at the earlier of their positions,
so the later can have a needless refetch. No new case was run.

A fifth read the sweep, the lowered first keys and the wait for a cohort's members, and found no wrong answer. With every query sweeping, and with the sweep giving up early or hardly ever, the store's model passed 40 seeds in each mode,
twice, and the simulation 500 fresh seeds.

The sweep counted blocks and not their size, though a large row makes a block of its own. So each page inside a transaction of large rows read and held up to 65 of them. A block now counts by the size of its rows
(`a_page_of_many_groups_changes_does_not_read_all_the_large_rows_of_a_transaction`, which read all 15 MB before).
A sixth reader saw that test fail without the fix. The size only makes a sweep go back to the index sooner, by the two ways that it already had. In twelve random histories with rows of up to 1.4 MB, moves and deletions,
pages of 100 KB and of 3 MB gave exactly the model's changes, and each page advanced.

With `SHORT_LAG` at 4, the engine's `random` tests fail with "a client never caught up". Their last phase has no ticks, and only a tick ends the wait for members who do not come back. With ticks added, they passed 200 seeds.
