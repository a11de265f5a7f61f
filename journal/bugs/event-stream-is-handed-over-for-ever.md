# An event stream behind an edge was handed over for ever (fixed)

[The last check](../promises-at-c6439185.md) found this. `18539c38` has it too, and the release does not.

## How it showed

Every serve node was lost for some seconds. Meanwhile Postgres restarted, or the cluster lost its disks. Afterwards all nodes were healthy, but 20 of 20 streams of Electric's protocol stayed open behind their edges, and were sent nothing, not even a keep-alive. Electric's client has no timeout for such a stream. By the code, only the end of its token or of its proxy's consent would end it. No row was wrong, and channels recovered.

## Cause

Either fault gives a stream a new handle, which cannot be sent in the middle of a response. So each worker refused to go on, with a 503 after 2 s. The edge tries five more times, and then ends the response. But each retry took the stream to its standby, the edge then moved it back to its own node, and every move restored all five retries.

## Fix

A move restores the retries only if a node was lost, or the request has been answered since.

The streams now end after about 20 s, and their clients resume with no refetch. A worker could end them at once, if it could tell a handle that is gone for good from one that it has yet to reach. That is not built.

## Test

`an_event_stream_ends_if_the_database_has_restarted_while_it_had_no_node`, in [`outages.rs`](../../crates/serve/tests/serve/edges/outages.rs), fails without the fix. On the real programs, all 20 streams came back after each of the two faults.
