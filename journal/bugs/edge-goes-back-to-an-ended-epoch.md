# An edge went back to an epoch that had ended (fixed)

A model that had not written the edges found this by reading `40393311`. No release had it.

## How it showed

One serve node was cut off from the log while a new epoch began. When the edge linked to it again, the edge took that node's epoch and catalog, and kept them even after the node had gone. The test shows that much.

By reading, the edge then judged imported shapes by the old epoch's policies, so a shape whose policy had since been tightened was served again. It also took the furthest position for zero, and so could not tell which node was late.

## Cause

A node sends its catalog only when that changes. Two epochs have no order, so the edge took whichever it had been sent last.

## Fix

The edge keeps what each node has sent, and looks again at each report. It takes another epoch from a node that hears the log, unless it has left that epoch and another such node still has the present one. From a node that does not hear the log it takes only a new epoch, and only if no other upholds the present one.

Refusing an epoch for good once it had been left would be simpler. But a restore of all serve nodes from a snapshot of their memory brings one back.

## Test

`an_edge_does_not_keep_the_epoch_of_a_node_that_has_missed_the_next`, in [`withdrawals.rs`](../../crates/serve/tests/serve/edges/withdrawals.rs).
