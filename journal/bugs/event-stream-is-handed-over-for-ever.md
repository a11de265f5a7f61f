# An event stream behind an edge is handed over for ever

[The last check](../promises-at-c6439185.md) found this. `18539c38` has it too, and the release does not.

## How it showed

Every serve node was lost for some seconds. Meanwhile Postgres restarted, or the cluster lost its disks. Afterwards all nodes were healthy, but 20 of 20 streams of Electric's protocol stayed open behind their edges, and were sent nothing, not even a keep-alive. Electric's client has no timeout for such a stream. By the code, only the end of its token or of its proxy's consent would end it. No row was wrong, and channels recovered.

## Cause

Either fault gives a stream a new handle, which cannot be sent in the middle of a response. So each worker refused to go on, with a 503 after 2 s. The edge tries five more times, and then ends the response. But each retry took the stream to its standby, the edge then moved it back to its own node, and every move restored all five retries.

## A fix that was tried

The bug was found after the build had been frozen, so this is not in the build. A move should restore the retries only if a node was lost, or the request has been answered since. That takes a few lines in [`exchange.rs`](../../crates/http/src/electric/exchange.rs).

With it, all 20 streams ended about 20 s after each of the two faults, and their clients resumed. A worker could end them at once, if it could tell a handle that is gone for good from one that it has yet to reach.

## How to see it

Cut an edge from both its serve nodes, begin an incarnation, commit a change, and restore the links. No event stream gets that change or ends within 45 s.
