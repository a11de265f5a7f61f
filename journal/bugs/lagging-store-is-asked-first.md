# A store that lagged was still asked first

## How it showed

With one of two store nodes slow, a move of one row took 5 s (`store/lagging-store-is-still-asked-first`).

## Cause

A node compared itself with its peers only after a start or a silence. One that fell behind gradually went on announcing its shards as complete. A read waited there for its position for 5 s, since a hedged read may not fill.
The node also fell behind sooner than it had to: it applied one batch for each write and each hand-over between threads, however many were waiting.

## Fix

- A node also compares itself with its peers whenever a read or a fill has waited 100 ms for the log. If it does not reach a peer's place within 500 ms, it reports no shard as complete, so it is asked last.
- It then fails the reads that are waiting for the log or for a fill, so that they go to the other copy, which may fill. It keeps a read that has a shard for which no peer is ahead.
- It applies the batches that are waiting as one, up to 1 MiB. A batch with a catalog is applied alone.

We did not let a hedged read fill, since that would double the load of a cluster that is slow everywhere.

## Cost

While reads wait, a node asks each peer for its inventory up to ten times a second. The reads of a node that lags go to its peers. The protocol is unchanged.

## Tests

`a_node_that_falls_behind_sends_its_readers_to_the_other_copy` in `crates/store/tests/store/bystanders.rs`, and the test in `crates/store/src/node/supervise.rs`.

## Second reading

Only read. With three nodes that lag by different amounts, a read is sent on only towards a copy that is ahead, and the foremost copy of a shard keeps it. Shards for which no copy says that it is complete are kept and still read.

## Claims

A resume or a first sync that was sent on could still wait for the lagging node, for up to 30 s, if that had claimed the group. Its fill cannot end before the log brings its watermark.
A node now reports no claims while it knows that it lags, and its peers ask again while they wait. Postgres may then read the group twice, as it may in the moment before a node that has started has compared itself with its peers.
The test is `a_resume_does_not_wait_for_the_claim_of_a_node_that_does_not_hear_the_log`.

A reader only read that. A claim only saves a read of Postgres, so hiding one changes no answer.
