# Thin edges: one link, and finished bytes

This builds section 4 of [the new path](new-path.md). It replaces [the first edges](edges.md), their [spares](spares.md) and their [crowds](crowds.md), which are in the history up to `4bf6f264`.

## The problem

An edge was the feeds' half of a serve node. For each query it made a call, and kept a tail, an outline of the plan and a spare. To judge handles it mirrored the log's commits and catalogs from every serve node, so each link cost it 0.013 core even when idle. A channel's twelve queries could be on different nodes, and its checkpoint waited for the slowest, which it had to ask.

## What was built

A request is divided after authorization, in one process as between two.

| on the side with the socket | on the worker |
|---|---|
| TLS, HTTP, WebSocket frames, anonymous callers | `Admission`: handles, offsets, lapses of access |
| tokens, tickets, the shapes in force | pages, long polls, event streams and their shared framing |
| a user's requests, connections, shapes and filters | a user's reads of the source, and time filters |
| a channel's `Reception` and `Record` | its `Session` |

Between them goes a `Warrant`. The settings that shape a response go with each request, and so do the keys of page offsets, since the manual gives a serve node no flag about clients.

### Decisions

| question | chosen | what lost, and why |
|---|---|---|
| How do pages stay out of the way of changes? | One stream with two queues. A turn has every small write and 256 KiB of large ones. | A second connection needs a sequence number for each conversation, and a buffer to reorder in. With one stream a small write waits for at most HTTP/2's window of 2 MiB, which is 16 ms at 1 Gbit/s. That is computed, not measured. |
| How do orders reach a node? | The existing calls, one at a time, with up to 512 messages each. | A stream in both directions would save a request's framing, but `PeerTransport` and the simulated network have none. |
| How does a write for many clients cross once? | Both ends remember the last 1,024 texts or 1 MiB, and the node names a text that it has sent. | A list of recipients for each write would cover only event streams of one subscription. This also covers channels, long polls, and different queries that are sent the same rows. |
| What does an edge keep for a failover? | Its `Record`, which a client's frame changes at once, and the last `Mark`. | A log of the frames that the worker has yet to acknowledge. The record already says what is wanted, so nothing is replayed. |
| Is the mark opaque? | No. It is a position, a witness and gzip's checksum, in a fixed layout. | An opaque one costs an allocation for each write. And the edge needs the checksum, to end a compressed stream cleanly by itself. |
| What does a standby hold? | The warrants, and a live subscription for each. | With subscriptions alone, a failover of 75,000 channels would send 900,000 shapes again, which is about 600 MB. |
| Who ends the streams of a withdrawn shape? | The edge. A node sends each catalog before any write from under it, and the edge then hands the channel over without that shape. | The worker cannot judge, since edges may have different files. |
| How does an expiry cross? | As the time that is left, less the time for which the call was held up. | A time of day would need the nodes' clocks to agree. The time left alone would let a paused node add its pause to a token's life. |
| Are idle links silent? | Nearly. A node reports every 300 ms, whatever the log does, and that replaces the pings. | Reports only on links in use would need a second rule for silence, to save a cost that is too small to measure. |

### What a client can now notice

- If its serve node is lost while it has a part of a transaction, a page or a joining shape's catch-up, its response is broken off, or its channel closed with 1013. The first edges hid that too.
- If no serve node can take it for 10 s, it is disconnected, even while no node hears the log.
- After a handover, a channel's next checkpoint names its members in `joined` again.


## Measurements

These are single runs of `fan_out --clients 3000 --rounds 100` on a 32-core VM at a load of 100 to 190, so they count CPU time and memory and no latency. "Before" is `4bf6f264`. The node behind an edge is in brackets. A bare loop of writes took 8.4 to 9.1 µs.

| clients | KiB for each, before | after | µs for each delivery, before | after |
|---|---|---|---|---|
| event streams of one subscription, edge with TLS | 12.6 (4.2) | 14.1 (11.7) | 13.8 (1.3) | 14.8 (2.9) |
| WebSockets of one subscription, edge with TLS | 13.0 (3.6) | 15.2 (9.2) | 15.9 (0.9) | 13.7 (4.6) |
| event streams of 3,000 subscriptions, edge with TLS | 18.6 (21.6) | 14.5 (23.1) | 18.2 (3.2) | 14.9 (9.4) |
| channels of 12 shapes, 3,000 subscriptions, edge with TLS | 67.2 (49.8) | 22.5 (48.3) | 38.2 (11.9) | 13.8 (14.6) |
| long polls, edge | 7.5 (5.2) | 10.5 (12.7) | 39.5 (1.7) | 54.5 (33.5) |
| event streams, one process | 5.5 | 10.6 | 9.5 | 10.7 |
| WebSockets, one process | 6.2 | 10.7 | 13.9 | 15.4 |

An edge meets the aim of 17 µs for a write, and misses that of 12 KiB for a connection. A channel of twelve shapes costs it a third of what it did, and the two nodes together 28 µs for 50. But a crowd on one subscription costs more in all than it did, and a long poll twice as much. Its profile is flat, with 13% in the allocator.

One short run of Kestrel's `--mix screens` for each build, with two serve nodes and two edges, was void for want of CPU. No client of the new build saw a wrong row. The edges went from 0.21 to 0.10 core and the serve nodes from 0.34 to 0.47. When a serve node was killed no connection was lost, and the slowest change took 774 ms. The new build's clients gave up 1,072 channels as silent, because a starved worker sent no heartbeats. An edge now sends them itself, which has not been measured again.

## What went wrong

- Raising the peer protocol's version stopped a released producer from talking to the new nodes. The version is unchanged, and edges and serve nodes must be upgraded together.
- A handover could go to a node that was up but could not answer, and the client got a 503. Such nodes are now ranked last, and a 503 after a handover is tried elsewhere.
- An edge that was paused lost all its links at once, and refused the clients that resumed before it had a new one. They now wait for it.
- The code did not shrink. `serve` lost 3,100 lines and `http` gained 3,400.

## What is left

[A later entry](busy-links.md) takes up memory, long polls, the account and heartbeats.

- **The gates of failover are not measured**: 75,000 channels current within 2 s of a kill, and event streams within 1 s.
- **No test guards the rule that a channel is not handed over while its client has changes kept aside** (`Session`'s `kept_aside`). A planted bug that dropped it survived 600 seeds of `faults`, 150 of `screens` and the tests of edges, and was taken out again. It needs a kill between the writes of a large transaction, and then the bug should go back in.
- **Memory.** A connection in one process costs 4.5 KiB more than it did, which is probably over the limit of the `channels` benchmark.
- **Long polls.** Each poll sends its warrant and settings again. A conversation that lasts as long as the client's connection would send them once.
- **Several workers.** `Workers` has one. With more, `edition()` must be the newest of all.
- **Accounts.** The link's work is charged to no `Account`.
- **Balance.** Placement is by hash, zone and a node's condition, and not by its load. Nothing yet moves conversations off a slow node, and no test upgrades from one build of the link to another.
- A compressed channel over `POST` gets no heartbeats from its edge.
- A user's time filters are counted on the serve node, apart from the filters that the edge counts.
