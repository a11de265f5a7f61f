# Moving projects made filtered windows late

## How it showed

A model's review of searches found it at `e2cbe868`. Its script is `searches/moving-projects-makes-filtered-windows-late`.

After 20 commits that each moved 1,333 projects, a change took 17 to 21 s to reach 400 filtered windows, and 1 s to reach unfiltered ones.

## Cause

A move was read as if every row passed each window's filter. So it was cut inside the filtered windows, and each read again at each commit. In a backlog each such read also went twice as deep as the last, though the next cut dropped those rows.

## Fix

If a plan's filter is more than its keys, a move is read for 8,192 rows for each transaction before it is cut, within bounds on its candidates and bytes (`move_quotas.rs`). A cut inside a window's margin begins the doubling again.

## Cost

Such plans read up to that many more rows of a large move, even if their filters pass most rows.

## What is left

A larger move still makes a window with a rare filter read again, and the window then decides its waiting commits anew. An expected failure in [`mass_moves.rs`](../../crates/engine/tests/engine/mass_moves.rs) shows that with 20,000 rows. With 10,000, its windows did not read again.

## Test

`filtered_windows_do_not_read_again_for_a_move_of_some_thousand_rows` in the engine's `mass_moves.rs`, which also shows the reads that come without the further rows. Its first version passed without the fix, and was replaced.

## Second reading

Another model read the change, and found no fault.

A further model followed 64 clients of filtered windows, time filters and subqueries through random moves, absences and a restart. In three runs, two with small pages and one of those with a small `--group-bytes`, each client ended with Postgres's rows. It did not check the states between. The changed story has one read fewer and the same events, and is as strict as before.
