# A reconnect that the ingester planned refused requests, and failed its health check

This is fixed. No answer was wrong, and nobody refetched.

## How it showed

Seed 1060121 of the campaign had two `FalseHealth`, at [the reconnect that turns streaming on again](block-cut-short-forgets-a-migration.md#ten-minutes-without-streaming).

Separately, two clients asked for one new table after another, out of 2,000, and 79 replies were not 200. That run kept only the count, so we ran it again.
Every failed reply was a 503 with `Retry-After: 1` and "the database is unavailable". There were 339, since these clients did not wait before they asked for the next table. They began at the 33rd table, and all came within 0.3 s. The other 1,661 tables got a 200.

With all 2,000 requests at once, 249 got that 503. Another 1,744 got one that said "too many requests are waiting for the database", which is the documented answer of a full node.

## Cause

The ingester reconnects of its own accord when over 32 tables and partitions are followed, before and after a second decoding, after it has skipped a transaction, and once after an upgrade.
The slot is the leader's lock, so it steps down as it does after a failure. Until somebody leads again, a request that needs the leader gets a 503, which clients retry. A node that does not serve fails its health check meanwhile, if it is the one that reconnects or the one that takes over.
Serve nodes stay healthy, since they tolerate an outage elsewhere for 5 s.

A 503 or an alarm when nothing has failed breaks [two of our promises](../../docs/guarantees.md), for well under a second on idle cores.

## Fix

The source says that it ended its session on purpose (`Outage::Reconnecting`). The ingester then goes back to starting, where it went to failing, and requests already wait for an ingester that is starting. A call that the reconnect cuts short is made again (`Ingester::call`). If a standby has won the slot, the caller hears `NotLeader`, and a cluster's nodes then ask the next ingester, as they always did.

For 3 s after a planned reconnect, the health check does not count starting or catching up as a symptom. The same holds for a standby that has heard a leader and then finds the slot free, since it was healthy a moment ago. Any failure ends that time at once, and the leader's own report is unchanged, so a standstill still fails every check after 5 s.

## What we had thought

We had found no small fix, because each idea tried to tell other nodes the difference.

- A standby cannot tell a planned reconnect from a crash. It need not: taking over is no fault of its own in either case.
- Every new leader could call itself healthy for its first seconds. That would weaken the rule that [a node is not ready until it has caught up](node-answers-before-catching-up.md). A process that starts and finds the slot free gets no such time, and nor does one that evicts.
- A serve node that tried every failed request again would hold requests in a real outage. Only the ingester tries again, and it knows which case it is in.

## Tests

Both former expected failures are in [`planned_reconnects.rs`](../../crates/sharedview/tests/end_to_end/planned_reconnects.rs). The one about health now also requires an alarm if the reconnect hangs. It runs five times, since an ingester that meets its own old walsender and stands by would hide the bug. Ingest's `election.rs` has the standby's case, and a reconnect in virtual time.

A second reading found that `confirmed_head` was not asked again, although a request that waits for it is refused if it fails. It now is.
