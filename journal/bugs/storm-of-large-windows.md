# A storm of large windows was late (partly fixed)

## How it showed

One commit replaced 3,000 windows of 1,000 rows, and the last took 7.2 s (`late/storm-holds-up-other-teams`).

## Cause

Each window worked out the same difference by itself, which took over 2 ms.

## Fix

In a storm of over 4,096 rows in all, windows are compared (`engine/src/live/twins.rs`). Two have the same rows throughout a span if their subqueries lead to the same views for all of it, and their other constants are equal. One of them runs its stage, and the others copy its events and its margin. If it is given up, another takes over.

Users who are in other teams too can share as well (`live/quiet_views.rs`). A small view is *quiet* if neither it nor any row of its groups changes in the span. Each window leaves its quiet views out of the comparison, and reads just their first row.
A stage records the furthest key that it looked at. Its outcome holds for any window whose quiet rows all come from that key on, provided that its own do. Any other window compares all its views, as before, and so does one whose read takes over 0.8 s.
This is done only for a query with one outermost subquery, which is its access path, and only if the stage has 128 rows or more to deal with.

A stage that does run is cheaper: it remembers its subquery's answers, takes rows from a shared page without looking each up, and sorts its events by number.

## What remains

Windows that each have rows of their own among the first 1,500 have different events, and each works them out. So do those whose subquery names projects directly, since every user then has a view of their own.
The profile of such a storm is flat: filters, hash tables and reference counts, over some 7,000 rows a window. Trimming those did not come near the factor of four that is needed.
Since then, windows whose filter is only the subquery [refill from shared pages and share their events](../summaries.md#twins-return), which takes 1.2 to 2.4 s. With a further condition they still take 6 s.
Left to try: run one stage for the shared views alone, and derive each window's events from its events and the window's few own rows.

## Cost

A window that is first of its kind copies its margin, which is kept for one tick. In a storm, a large window with quiet views makes one small read of the store, and can wait 0.8 s for it. If the store stays away, that read makes the window catch up, as any other would.

## Tests

`crates/engine/tests/engine/storms.rs`. The script passes. With the threshold taken away, 2,500 seeds of the random test of windows made 15,200 copies, and all states were exact.
With a team for each user whose one task is far from the window, the 3,000 windows take 0.8 s on six cores. With that task at the top they take 6.6 s.
The script `late/storm-of-different-windows` had that workload. It [passed later](../fair-shares.md#filtered-windows-share-a-storms-pages), and was removed.

## Second reading

It held. A keyed subquery's result is the union of its views, since those keep nothing of a row but its value. A subquery's constants are used nowhere outside it, the limit is among the other constants, and the columns are the plan's.
With the threshold taken away, 3,300 seeds of a variant of the random test made 181,000 copies, and all states were exact. It gave 30 or more subscriptions of one random plan nearly the same constants.

From reading only: `Likeness::of` is not charged to the turn's budget, and it walks every value of an inner subquery that is not keyed.
The script that replaced `storm-holds-up-other-teams` has the same limit and a harder workload. It fails while any of its three delays is late, so only `a_storm_does_not_hold_up_another_team` would show that the neighbours suffer again.

## Third reading

The quiet views held. A stage has every bundle of its span, including those that the fence index spared it, so a view whose groups are in none of them has not changed in any way that its filter can see.
With the thresholds taken away, a variant of the random test gave ten users a common team and others, and changed all of them, with ties, NULLs, later pages, windows that were not full, and locks. About 900 seeds made thousands of such copies, and every state and resume was exact.
It fails if touched groups count as quiet, or if `furthest` forgets a cut, and so does `twins.rs`. That was against the engine's reference store: the end-to-end seeds made no such copy.
The known issue's script has the same limit and a harder workload, and its former one is `one_stage_serves_a_team_whose_members_are_each_in_another_team_too`.
