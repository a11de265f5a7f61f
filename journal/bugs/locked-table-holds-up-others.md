# A locked table held up users who need nothing from Postgres

## How it showed

While one user's move waited for the lock, other users of the plan got no change, not even a revocation (`late/locked-table-holds-up-other-users`, `late/locked-table-uses-up-the-moves`).

## Cause

A plan's subscriptions share three things in live delivery (`engine/src/live/mod.rs`):

- Its changed views are hydrated in log order, so every later change waited behind a view that could not load.
- It may have 128 moves under way, and one user's could take them all.
- The moves and the loads of one batch share reads, and a read fails as a whole.

## Fix

The serve role tells the engine when a read has failed on a lock. `engine/src/live/stalls.rs` has the rest.

- A move or a load that meets a lock is divided into 32, and those again, until only those who need the table are in it. One read in every 4 s or more queues for the lock in Postgres for 2 s, so while a lock is known a move is also divided after 0.3 s.
- Moves that wait for a lock do not count among the 128. A plan may have 64 of them, and the readers of any more catch up.
- If views have been loading for six ticks, for whatever reason, and somebody who does not read them is waiting, their readers catch up and the others go on. At most two spans are ahead of a change, so a bystander waits at most 1.2 s.

We did not give each span a hydration of its own. A subscription that waits for one view must have all later changes sifted and located again, and a catch-up does exactly that already.

## Cost

Those who need the locked table may get their rows by catching up, which takes more reads.

## What remains

A client of the same plan that catches up on that node during the lock can share a cohort with one that needs the table, and then waits too. Dividing cohorts in the same way would give each waiting client one of the node's 128 pages for catch-up, and so hold up every plan. We did not try it.

## Tests

`crates/engine/tests/engine/bystanders.rs`, and `every_state_is_right_if_reads_meet_locked_tables` in `random.rs`. Both scripts pass.
Expected to fail: `known_issue_a_resume_waits_for_a_lock_that_another_of_its_cohort_needs`.
