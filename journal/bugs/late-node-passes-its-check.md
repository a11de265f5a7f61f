# A node whose clients were late passed its check

## How it showed

A model's runs under overload found it, and the journal admitted it for [serve nodes](../overload.md#what-it-misses) and [edges](../edges.md#tests). It has no script.

After a node was killed during a flood of writes, the median client was 14 to 36 s late, and health only warned. A starved edge passed its check too.

## Cause

A serve node counted lateness only while its engine was busy. An edge failed for lateness only if another edge was on time.

## Fix

A serve node on which most subscriptions are 5 s late, whatever they wait for, now fails its check and hands its clients over, if another node has many that are on time. A locked table is excepted, since it is the same everywhere.

An edge fails its check once it has been 5 s behind the log for 2 s, while one of its serve nodes passes.

## Cost

Lateness that all serve nodes share while idle is still a warning, since failing them all would help nobody. So is that of a few subscriptions. An edge whose own network is full still seems to be on time. If all edges are starved they get no new clients, but give up none. We did not repeat the first runs. That edges give up no clients has an expected failure in [`relief.rs`](../../crates/cluster/tests/cluster/relief.rs), which tests only the rule.

## Test

`an_edge_blames_itself_only_while_a_serve_node_is_healthy` in `crates/sharedview/src/health/delay.rs`, and `neither_a_read_that_hangs_nor_a_silent_log_is_overload` in `crates/serve/tests/serve/overload.rs`. Both test the measure, and not a whole node.

## Second reading

An idle node [made all the busy ones fail](idle-node-fails-the-busy-ones.md), which is fixed. The rule for edges was only read.
