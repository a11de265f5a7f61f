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

