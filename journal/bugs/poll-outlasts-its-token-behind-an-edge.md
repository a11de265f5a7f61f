# A poll that waited behind an edge got rows from after its token's end (fixed)

The independent checker's script of handovers showed this, at `d322fae8` and at `18539c38`. We did not try it on a release.

## How it showed

A client's long poll waited at an edge while the serve nodes were paused. Its token expired meanwhile. When the nodes came back, the poll was answered with rows that had been committed up to 10 s after the expiry. They were the user's own, under the token's claims.

## Cause

An expiry crosses a link as the time that is left, which was zero for any that had passed. A worker gives a request a second after its expiry in which to answer, so it took a token that had expired long ago for one that had just done so.

The edge knew that, and refused to ask again for an expired request at a handover. But it had no such check where a request is first sent, which may be after a wait for a node, or for [the stream that answers a client's polls](../cheap-writes.md).

## Fix

The time that is left may now be negative, so the worker's own check answers 401. We did not add a second check on the edge, since an order can also expire between that and its encoding.

## Tests

`a_request_whose_token_expires_while_it_waits_for_a_node_is_sent_no_row`, in [`withdrawals.rs`](../../crates/serve/tests/serve/edges/withdrawals.rs).
