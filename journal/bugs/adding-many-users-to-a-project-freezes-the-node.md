# Adding many users to a project froze the node

## How it showed

A model's review of live delivery found it at `e2cbe868`. Its script is `live/adding-many-users-to-a-project-freezes-the-node`.

One commit added 3,000 users to a project of 50,000 tasks. Each had a window of 20 tasks. The whole node stopped for 16 to 20 s.

## Cause

Each user's view made a move of its own, though all named one group. The moves' quotas were added up, so that group was asked for 52 rows for each user, and every row was then paired with every move in one step.

## Fix

Views with the same flips now share one move at every level of subqueries, and so do views that [have only some flips in common](merging-small-teams-into-a-large-one-freezes-the-node.md).

Users who are added one commit at a time still have a move each. So `MovedRows` now counts the pairs that it makes. It ends a page early, as the store might have, once the quotas may be met or a step's work is done. The next read goes on from there.

We rejected asking for the greatest quota in place of the sum. Moves of different groups would then need many round trips, and later pages grow, which brings the pairs back.

## Cost

The rest of a page that was ended early is read again if it is needed. Views that share a move also wait for the same read.

Routing a finished move still cannot pause. Only the buffer's limit in bytes bounds it, which matters if many commits each give a plain shape a large group.

## Test

In `crates/engine/tests/engine/mass_moves.rs`: `windows_that_gain_a_large_project_take_only_its_first_rows`, `plain_shapes_that_gain_a_large_project_together_share_its_rows` and `a_page_whose_rows_many_moves_need_is_taken_in_several_turns`.
