# An edge kept using a serve node that failed its check

## How it showed

A model's check of clients' records under faults found it at `e2cbe868`. Its script is `record/edge-keeps-using-a-serve-node-that-fails-its-check`.

A serve node was cut off from the store nodes, and failed its check. Its edge passed, and answered first syncs with 503 although another serve node was well.

## Cause

A serve node told its edges only whether it heard the log, and whether it was overloaded.

## Fix

Each update now carries the verdict of the node's health check. An edge leaves a node that fails for one that passes, and fails its own check if all fail for a reason other than load. A verdict counts once it has lasted for 1.2 s, so a fault that all nodes share moves no subscription.

## Cost

An update has a new field, which an older edge skips.

## Test

`an_edge_leaves_a_node_that_fails_its_health_check_unless_all_do` in `crates/serve/tests/serve/edges.rs`.

## Second reading

Reading found no new fault. The script was not run again.
