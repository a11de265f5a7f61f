# Every rolling restart multiplied the history

## How it showed

45 KB of history in one file became 8.8 MB in 67,000 files after nine restarts, and real history was then removed to make room (`store/restarts-multiply-the-history`).

## Cause

A node that gained a shard stored every change that its peer sent, although it usually had the change already: from the last time that it had the shard, or from a copy that had been cut short.
It later handed on each duplicate, and a duplicate also ended a segment, so it got a file of its own.

## Fix

Each segment records the shards under which its changes are indexed. Before a node stores copied changes, from a peer or from the saved log, it drops the repeats among them, and those that its own
segments have for all the shards in question (`History::unknown`). It looks in the segments themselves, so a copy that starts again also stores nothing twice.

## Cost

A segment's entry in the manifest has a new optional field. Segments that an earlier build wrote or saved lack it, so their changes may be stored once more. A copy reads the node's own blocks for the same
positions, and the peer still sends everything. The segment that is being written ends whenever the node's shards change.

## Tests

`handovers.rs` in `crates/store/tests/store`.

## Tests that changed

`other_builds_can_read_and_extend_every_record` makes its samples on a real replica, which now fills in the new field. It takes the field out for the two recorded samples that are older than it, and has a
new sample with it. No recorded bytes changed.

## Second reading

Reading found no way for `History::unknown` to drop a change that is still needed: it compares the whole change, a new arrangement starts after the records that lack it, and removing the segment that has it raises the floor.
Three stores were stopped or killed ten times under writes while arrangements began, and 154 clients then resumed from before all that. Every state was Postgres's, with no refetch.
The golden test is as strict: the old bytes are still read, and the new field has its own sample.
