# Merging small teams into a large one froze the node

## How it showed

A model's review of live delivery found it at `e2cbe868`. Its script is `live/merging-small-teams-into-a-large-one-freezes-the-node`.

One commit moved 300 users from teams of their own into a team of 50,000 projects. The node stopped for 17 s, and its memory went from 0.2 to 2.3 GB.

## Cause

Views shared a list of groups only if all their flips were equal. Each user left a different team, so the large team's groups were listed for each. The bound on values applied to one list, and not to their sum.

## Fix

`share_flips` takes a value that many lists have in common out of each, and the views then share a move for that value. Live moves, pages of catch-up and ticks of the clock all use it.
It takes at most eight values out of a list. We rejected dividing every list completely, since each part is routed to all of a view's readers, and a team of 40,000 could have thousands of parts.
A list of more than eight transactions stays whole. We first divided those too, and a random test with very long catch-ups became over five times slower, in tracing each part's rows through all of its view's flips.

`Locator` also counts all that it lists. Once a step has listed `values_per_step`, further long lists are left unlisted. That covers what cannot be shared, such as a guard that flips for each of many users.

## Cost

Once a step has listed 262,144 values, a window with a further list of over 64 reads its rows afresh, and such a plain shape falls behind and catches up.

## Test

In `crates/engine/tests/engine/mass_moves.rs`: `users_who_come_from_different_teams_share_the_list_of_the_large_team_s_groups`, `users_who_resume_after_changing_teams_share_the_list_too` and `the_lists_of_one_step_have_a_bound_together`.
The first two took 22 million units of work in one step, and now take under 80,000.

## Second reading

It was [read together with the fix for adding many users](adding-many-users-to-a-project-freezes-the-node.md#second-reading), and nothing broke. The bound on all of a step's lists was tried only in the engine's tests and the simulation.
