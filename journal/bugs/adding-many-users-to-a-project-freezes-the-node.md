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

## Second reading

A second model found no wrong answer. On a real node it moved 60 users at a time among projects and teams, with pauses, a restart and small buffers. Their windows and plain shapes used one or two levels of subqueries, `OR` and `NOT IN`, and some resumed from old offsets. All 44,000 states that they showed were Postgres's answer at that commit. 300 seeds of the simulation and 700 of streams passed.
It removed a shortcut in routing that had no measured effect.

The fix broke the ratio in `cost::a_row_that_many_views_move_together_is_not_decided_once_for_each`: 16 teams went from 59 turns to 11, and 256 teams from 129 to 82. The author proposed fixed bounds in its place. That was weaker, since those teams now share one move, and the test passed even with the joint routing in `MovedRows::route` switched off.
So the test keeps its ratio, and each team now also gains an empty project of its own, which keeps the moves apart. Without joint routing it fails, with 97 and 813 turns. The former workload is in `views_with_the_same_flips_share_one_move_whose_rows_cost_no_more_for_many`, which fails without `share_flips`.
