# The log: broadcast first, save alongside

**The problem.** Every node reads 25,000 changes/s and should pay under 0.05 core for them. A JetStream election must not
reach clients. And one process, with no NATS, should run the same code.

**The shape.** `sv-log` has all the logic, over two small traits: a durable sequence with compare-and-swap, and a lossy
network. Each record describes the whole log up to itself (epoch, mark, anchor, and where the catalog is), so a successor reads
the last record and the catalog, and a reader finds its mark by galloping back from the end. There is no index, and there are no consumers.

Appends are stop-and-wait, with everything pending in one record. Pipelining was rejected on paper: with two writers, one's
second append can succeed after its first has lost, which leaves a hole.

Figures are from `cargo bench -p sv-jetstream --bench follow`: three real servers that fsync every write, rows of 200 bytes,
205 bytes a change on the wire, 12 s a run. The machine was busy (load average 75–115 on 32 cores). The reader decodes and does no routing.

| time between batches (one run each, saving every batch) | reader | writer | NATS, all three |
|---|--:|--:|--:|
| 2 ms | 0.053 core | 0.116 | 0.72 |
| **10 ms** | 0.032 | 0.069 | 0.47 |
| 25 ms | 0.031 | 0.063 | 0.33 |

Past 10 ms a reader pays for rows and not for batches, so waiting longer buys it nothing. The surprise was NATS, which cost as much as
fifteen readers. No reader waits for an append, so they can be rarer than batches (`017dba5`):

| time between appends (three runs each, side by side) | NATS, all three |
|---|--:|
| none | 0.38, 0.46, 0.52 core |
| **50 ms** | 0.23, 0.28 (one run failed to start), then 0.24, 0.25, 0.25 |
| 100 ms | 0.20, 0.22, 0.27 |

A local disk still saves at once: after a crash of the only process, nobody remembers what was broadcast and not saved.

**Elections.** With the stream's leader killed or paused, the worst delay for a reader on another server was 13 ms both times,
as in a quiet run. The unsaved backlog reached 43 MB and 22 MB, which is why its bound is 128 MiB.

**A wrong guess.** A profile of the reader showed mostly row copies and `free`, and I blamed cache misses from keeping 32 MiB
of decoded batches. Keeping only the last four (`bc77ada`) gave 0.032–0.033 core against 0.033–0.035. The simpler code came back.
Rows that borrow from their batch were not tried, since one row in a view would pin the whole batch.

**Mistakes.**

- Asking for the current epoch fetches the last record, up to 512 KiB, and each client that was ahead of its node asked. In a
  run with 150,000 clients, a serve node's death was followed by a lost NATS connection and hundreds of 503s. This is the likely
  cause. All who ask at once now share one reading (`31123a2`).
- The NATS client reports a rejected certificate as an I/O error, so a node waited for ever for a server that it would never trust.
- The run that failed to start had sent to a new stream before the other servers knew of it.

**Age is the writer's business.** With JetStream's own age limit, a stop longer than it would empty the stream and cost an epoch.

**Fuzzing.** `tests/fuzz.rs` mutates behind valid checksums. Ten million batches (1.5 million of them still decoded) and
200,000 saved logs gave no panic, and no batch allocated over 54 KB. The true bound is linear but steep: LZ4 can expand 255 times,
and the smallest change about 20 times more.

## What a write that concerns nobody costs a serve node

The aim is 0.05 core for 25,000 changes a second. A profile put a quarter of the time in decoding and freeing rows, 15% in
building keys, and 15% in waking threads. So rows are now left as slices of their decompressed batch, and a one-column key is
copied from the row as it lies. Six serve nodes with 500 subscriptions each, two alternating runs, on a fully busy machine:

| | cores a node |
|---|--:|
| Each row copied out of its batch | 0.063, 0.057 |
| **Rows as slices** | 0.053, 0.053 |
| The same with `--threads 1` | 0.045, 0.045 |

I expected a third off and got a tenth: what is left is spread thinly over decompression, cache misses and wake-ups.
Separate columns of keys, so that rows need not even be decompressed, were not built. The keys that a node routes on depend on
its plans, so ingest would have to write a column for every arrangement, and decompression is under 8% of the profile.
