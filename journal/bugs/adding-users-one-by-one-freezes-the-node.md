# Adding users to a project one by one freezes the node

## How it shows

A model's review of the core at `37179653` found it. Its script is [`cluster/adding-users-one-by-one-freezes-the-node`](../../tests/known-issues/cluster/adding-users-one-by-one-freezes-the-node.mjs).

A job adds 500 users to a project of 20,000 tasks, in a commit for each. They follow their tasks with no limit. A client of another table waits 3 to 5 s. If one commit adds them all, it waits under 25 ms.

## Cause

[The fix for one commit](adding-many-users-to-a-project-freezes-the-node.md) shares a move only among views that flip at the same position. So each user has a move, and `MovedRows::route` routes every pair of a row and a move in one step. Only `--buffer-bytes` bounds the pairs, to about eight million.

Open.
