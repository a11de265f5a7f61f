# Adding users one by one froze the node (open)

## How it showed

A model's test of a cluster found it, after [the fix for one commit](adding-many-users-to-a-project-freezes-the-node.md). Its script is `cluster/adding-users-one-by-one-freezes-the-node`.

500 users were added to a project of 20,000 tasks, each in a commit of their own. A client of another table waited 2.9 to 5 s.

## Cause

Each commit is a move of its own. `MovedRows::route` takes every pair of a row and a move in one step, and only `--buffer-bytes` bounded those.

## What has been done

Live delivery gives up a read that has found its rows over 131,072 times more than once. Its readers catch up, as they already do past the limit in bytes.

## Cost

Those readers had their rows after 2.1 to 2.5 s, with a debug build on busy cores.

## What is left

Routing still cannot pause, and the bound is for each read. The script passed once, but in three of its four rounds the bystander still waited 1.6 to 1.9 s.

## Test

`a_large_project_is_not_routed_in_one_step_for_each_of_many_commits` in the engine's `mass_moves.rs`.

## Second reading

The script failed again for a second model, with a debug build on overloaded cores: the bystander waited 6 s. A profile shows finding, routing and deciding rows in turn throughout, and no one long step. So a pause in `MovedRows::route` is unlikely to be enough. The node may be holding the log for the moves (`crates/serve/src/intake.rs`), but that was not checked.
