# Storms on the wire: compress once, for everybody

**Problem.** A project of 100 tasks given to 150,000 clients is 4.8 GB. [The first fleet](fleet.md) took 2.4 s to send it, and small messages queued
behind it for up to 3.6 s. With the clients on loopback the same storm took 0.27 s, so the cost was bytes and not the engine. Live responses had been
[left uncompressed](protocol.md#compression), since each client would compress the same rows again and keep a compressor while idle.

## Neither is needed

A gzip body is a run of deflate blocks, and a block need not refer to earlier ones. So a response keeps only its checksum and length. A transaction of 2 KiB or
more is deflated alone and remembered, and the node's other clients are sent the same blocks. Anything smaller is a stored block: a copy, a checksum and 10 bytes.

- **What is shared is found by its text,** in a map of 4 MiB, and not by the identity of rows or subscriptions. Each client still frames its own 35 KB, and hashes and
  compares it. In return no client can be given another's rows, and the serve role knows nothing of it.
- **The unit is the transaction,** since what comes before it and the `up-to-date` after it differ between clients.
- **Every piece ends in an empty block,** because Go's inflater shows nothing until it meets one.

| level | 35 KB of rows like Kestrel's | µs, the best of 300 |
|--:|--:|--:|
| 1 | 6,651 bytes | 39 |
| **2** | 5,061 | 61 |
| 3 | 4,847 | 96 |
| **6**, once a node has sent the text 32 times | 4,438 | 185 |

The library had been built without its detection of processor features. With it, the checksum of those 35 KB takes 1.7 µs instead of 13.7.

## On a narrow link

A twentieth of the fleet, which is one machine's share: Kestrel with the producer, 75,000 clients, 7 serve nodes and 1,250 commits/s that all concern somebody, for 80 s,
seed 1. It ran in a network namespace in which `tc` gave all traffic to clients one queue of 1 Gbit/s. **The machine was very busy** (32 cores, load average 40 to 90), which
caused late seconds of its own, so the middle columns are for the storm alone. Every run was exact, and every run is here.

| | giving 100 tasks, ms | others' p99 in that second, ms | p99 of the worst 10 s, ms | serve cores |
|---|--:|--:|--:|--:|
| no gzip | 2,392 | 2,261 | 2,163 | 1.6 |
| no gzip, paced | 6,586 | 3,834 | 3,850 | 1.5 |
| level 2 | 358, 356, 369 | 336, 336, 348 | 1,106, 283, 270 | 1.8, 2.1, 2.0 |
| level 2, paced | 2,523, 631 | 1,802, 408 | 2,867, 889 | 1.6, 1.7 |
| **level 2, and 6 for a crowd** | 340, 360, 444 | 260, 299, 315 | 193, 485, 194 | 1.9, 1.9, 1.8 |

Without gzip this is the first fleet's 2.4 s. With it, what is left is still the link: 35 MB take 280 ms. The extra CPU is mostly first syncs and moves that few clients share.
We kept compressing those: all of a run's rows took 73 bytes each on the wire instead of 315, and the crowd gathered in 24 to 98 s instead of 140.

On real machines the storm went [from 2.0 s to 0.5 s](fleet.md#the-earlier-runs-in-brief).

## Pacing lost

The other idea was to keep the link's queue short, so that small messages pass the storm. Live writes of over 1,400 bytes shared a rate on each node (`f37a063`): 80 Mbit/s, and 110 in the
last run, of the link's 143 a node. It was worse every time, though those runs were also among the most starved.

Our reading is that there are no bystanders to protect. The storm's clients are also the busiest ones, and what they are sent next must follow the storm on the same connection. They are far
more than 1% of deliveries, so the p99 is the length of the storm, and anything that lengthens it loses. Writing small messages first would meet the same limit, and was not built. Pacing also needs
to be told the link's speed.

## An ordinary delivery

`cargo bench -p sharedview --bench fan_out -- 10000 40`, three times, at a load average of 41 to 45:

| | µs a delivery | KiB a client |
|---|---|---|
| SSE | 13.0, 14.3, 13.4 | 3.9, 4.4, 4.1 |
| SSE with gzip | 14.4, 13.4, 14.2 | 4.0, 4.4, 4.1 |

The means differ by 3%, which these runs cannot tell from nothing. A small long poll is not gzipped at all.

## Through proxies

The real client followed 40 commits, of 1 row and of 100 in turn, by SSE and by long poll, through nginx, HAProxy and a Go proxy that inflates. The median from sending the commit was 9 to 20 ms, and
the slowest 37 ms. But at first HAProxy held every server-sent event for 200 ms. We blamed gzip, and it did the same without: our configuration had always lacked `option http-no-delay`.
