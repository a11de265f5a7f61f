# A storm of large windows was late (partly fixed)

## How it showed

One commit replaced 3,000 windows of 1,000 rows, and the last took 7.2 s (`late/storm-holds-up-other-teams`).

## Cause

Each window worked out the same difference by itself, which took over 2 ms.

## Fix

In a storm of over 4,096 rows in all, windows are compared (`engine/src/live/twins.rs`). Two have the same rows throughout a span if their subqueries lead to the same views for all of it, and their other constants are equal. One of them runs its stage, and the others copy its events and its margin. If it is given up, another takes over.

## What remains

Users who are in different sets of teams share nothing, even if the other teams have no rows near the window. To prove that those teams do not matter, each window would have to read them, which is most of the work that we want to save. We did not try it.

## Cost

A window that is first of its kind copies its margin, which is kept for one tick.

## Tests

`crates/engine/tests/engine/twins.rs`. The script passes. With the threshold taken away, 2,500 seeds of the random test of windows made 15,200 copies, and all states were exact.
Expected to fail: [`late/storm-of-different-windows`](../../tests/known-issues/late/storm-of-different-windows.mjs).

## Second reading

It held. A keyed subquery's result is the union of its views, since those keep nothing of a row but its value. A subquery's constants are used nowhere outside it, the limit is among the other constants, and the columns are the plan's.
With the threshold taken away, 3,300 seeds of a variant of the random test made 181,000 copies, and all states were exact. It gave 30 or more subscriptions of one random plan nearly the same constants.

From reading only: `Likeness::of` is not charged to the turn's budget, and it walks every value of an inner subquery that is not keyed.
The script that replaced `storm-holds-up-other-teams` has the same limit and a harder workload. It fails while any of its three delays is late, so only `a_storm_does_not_hold_up_another_team` would show that the neighbours suffer again.
