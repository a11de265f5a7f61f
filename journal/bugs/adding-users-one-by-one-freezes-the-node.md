# Adding users one by one froze the node

## How it showed

A model's test of a cluster found it, after [the fix for one commit](adding-many-users-to-a-project-freezes-the-node.md). Its script is `cluster/adding-users-one-by-one-freezes-the-node`.

500 users were added to a project of 20,000 tasks, each in a commit of their own. A client of another table waited 2.9 to 5 s.

## Cause

Each commit is a move of its own, and a row is a candidate once for each move. That makes ten million, and the node [holds the log](../holding-the-log.md) while its moves are expected to overfill its buffer.

## What failed

The first fix gave up a read that had found its rows over 131,072 times more than once, and left its readers to catch up. The bystander still waited up to 6 s.
The node's metrics and a profile showed why. It held the log for 47 reads, and most of them first made all those candidates, only to throw them away.

## Fix

Live delivery now foresees a page's repeats from a sample of its rows, and gives the read up before it makes any candidate. It also counts the moves of the plan's other reads, up to 262,144 repeats, since commits that come in many batches have a read each.
The readers then catch up, which holds no log, and costs nothing for those who have no connection.

In the script the bystander now waits 16 to 148 ms, and the users have their rows within a second, with a debug build on busy cores. With 3 ms between the commits it waited 234 ms.

## Cost

More moves end in catch-up. For example, if 15 users join a project of 20,000 tasks before the first has had its rows, the earliest catch up.

## What is left

Users who are each added to a different large project repeat no rows, so the log is still held while those are read. With 200 projects of 20,000 tasks, the bystander waited 1.5 s in one run.

## Test

In the engine's `mass_moves.rs`: `moves_that_repeat_a_large_project_leave_little_for_the_log_to_wait_for` and `a_large_project_is_not_routed_in_one_step_for_each_of_many_commits`.

## Second reading

A second model read the change, and found no fault in it.
