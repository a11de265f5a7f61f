# Joins of a large team, and a guard that flips, froze the node

## How it showed

`engine/joins-of-a-large-team-freeze-the-node` and `late/joins-to-a-large-team-stop-the-node`: 200 users with windows joined a team of 20,000 projects, one commit each, and the node served nobody for over 7 seconds and took 1 GiB. `engine/guard-flip-freezes-the-node`: one commit flipped a guard of 600 such windows, which took over 8 seconds.

## Cause

The team's groups were listed once for each join, and once for each subscription behind the guard. Each join also added its own quota of rows to a read, and every row then became a candidate for every join.

## Fix

- Views that flip the same values in different transactions of a span share one list of groups and one quota, if the plan is a window's and the groups outnumber its greatest limit. Each row is traced back to each view's transactions.
- While a plan's reads have 32,000 groups in hand, a span that leads to over 3,200 more waits, and later spans are merged behind it. So joins that come faster than they can be read share a list too.
- When all of the subscriptions' groups are needed, a view that is the same for everybody is listed once.
- A window whose guard is false is known to be empty. Before, each one tested all of its team's rows.

One list is still made in one step. Users who each join a different large team, or who each have a guard row of their own, still have a list each.

## Cost

A small move of the same plan that comes after a waiting span waits with it, until one of the large reads ends. Before, that took 128 reads under way.

## Tests

In the engine, `moves::users_who_join_a_large_team_one_commit_at_a_time_share_its_list_of_groups` and `moves::a_guard_that_flips_lists_a_team_s_groups_once_for_all_its_members`. The `random` tests of windows check the answers.

## Second reading

The shared list lost a window's rows if another user who joined in the same transaction went away during the read. That is [mended](move-traced-through-a-dropped-view.md), with an older bug of the same cause. Then the engine's `random` tests (1,500 seeds each, with unsubscribes and runs of similar rows added) and the simulation (600 seeds) were run with the thresholds lowered, so that lists are always shared and spans wait. They found no wrong answer and no lost wake-up. The test for a false guard was read, and nothing was found.
