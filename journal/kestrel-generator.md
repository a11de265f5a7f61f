# A generator that can judge the full size

Twelve runs of twelve on an idle 32-core machine were void, because the generator's own delay was over a fifth of a limit. It had to become fast enough for all of `machine --mix screens`, with the same load, limits and checks.

**The standard and rough mixes are no longer void at full size. Screens has room in every gate but one:** if an engine takes a killed edge's clients back very quickly, the generator's part is 0.4 to 0.5 s, against 0.4.

Figures are from virtual machines with 32 AMD EPYC cores and nothing else running, with the engine of `4bf6f264` and the log producer. **Each is one run.** The old generator is `4bf6f264`'s.

## What was wrong, and what each change gained

| change | measured on | before | after |
|---|---|--:|--:|
| A core for each worker (`9f3409a1`). Twelve workers had shared six. | rough at full size: own p99 of the worst 10 s, against 20 ms | 26.6 ms | 0.7 ms |
| | its own part of the edge's kill, against 400 ms | 367 ms | 21 ms |
| One signature in 64 is verified (`6319a7a3`). Two P-384 verifications were over a quarter of a worker's CPU after a kill. | 1,500 reconnections on one worker | 1,819 ms | 733 ms |
| | CPU for a gathered row | 7.75 µs | 5.60 µs |
| Fewer copies, a word-wise scan of strings, and long pages read in pieces (`7b006fcd`) | the same | 5.60 µs | 5.07 µs |
| | own p99 of the worst 10 s | 11.1 ms | 5.1 ms |
| | 1,500 reconnections | 733 ms | 770 ms |
| Handshakes are begun beforehand, and URLs kept (`ef79a12c`) | 780 reconnections on a worker at its full load | 623 ms | 502 ms |
| Records are kept in chunks (`d4148e38`), and not in vectors that double | not measured alone: it needs a run of minutes | | |

The first pair is the whole old generator against the whole new one, but the rough mix has no TLS and few channels. The second pair includes the chunks. The last run of 502 ms lost 4.3 cores to its host, and counts more of the generator's time as its own.

The old generator left its time in a handshake out of its own delay. The new one counts connecting, the handshake and the upgrade.

Every handshake is still a full one with fresh keys, so the node's work is the same. The certificate is compared byte for byte, and every record is authenticated.

## What it costs

Kestrel's `--phases` measures the workers too. These are from two workers that each had their share of the full size.

| | each | cores at full size | floor, estimated |
|---|--:|--:|--:|
| delivery | 18 µs | 1.8 | 6 µs: one read, one record, 1.4 KB of JSON |
| opened query | 128 µs | 1.0 | 40 µs: 27 rows to inflate and hash, and one write |
| client that leaves and returns | 0.8 ms | 0.4 | 0.3 ms |
| heartbeats, and waking from naps | 0.14 core a worker | 2.3 | 0.2 core in all |
| **all** | | **5.5 of 16** | **1.3** |

- A reconnection in a wave takes about 0.4 ms. Before keys were made beforehand, the handshake was 57% of it, and the rest mostly the kernel's.
- A first-sync row takes 5 to 11 µs in screens, with its share of the handshakes, and 1.7 to 2.6 µs over SSE.
- At full size the sixteen workers held 150,000 TLS connections and about 1.9 million queries in 4.0 GiB. The oracle checked 2.2 million queries in 15 s, after 26 s of writes.

## Headroom

No engine carries the full size yet. But workers share nothing, so a smaller load on fewer workers gives each its full share. These runs had four serve nodes and twelve edges, so that a twelfth of the clients are cut off, as at full size. The engine had 30 cores for an eighth of the load. So it took clients back far faster than it could at full size, which is the worst case for the generator.

```sh
kestrel run --profile machine --mix screens --seed 9101 --seconds 20 --producer kestrel-producer --serve-nodes 4 --edges 12 --client-cores 2 \
    --subscriptions 5000 --clients 18750 --rows 3750000 --commits-per-second 3125 --views 0.125
```

| own delay, ms | limit | as on 19 cores | as on 16 | as on 11 | old, as on 16 |
|---|--:|--:|--:|--:|--:|
| people on a worker | | 7,900 | 9,375 | 14,000 | 9,375 |
| cores stolen by the host | | 1.8 | 4.3 | 0 | 0 |
| changes: p50 | 3 | 0.7 | 0.7 | 0.8 | 0.6 |
| p99 of the worst 10 s | 20 | 5.4 | 8.2 | **20.1** | **23.7** |
| the slowest | 400 | 23 | 44 | 55 | 73 |
| storms | 200 | 12 | 18 | 32 | 76 |
| new queries, p99 | 40 | 6.7 | 11 | 16 | 14 |
| waking, p99 | 100 | 9.5 | 13 | 14 | 7.6 |
| an edge's kill | 400 | **418** | **502** | **705** | **1,491** |

Two more runs, as on 16 and 11 cores, lost 9 and 10 cores to the host. They were void in most gates, with 3.1 s and 2.3 s at the kill.

When the engine sets the pace, the kill is well within the limit. It was 47 and 120 ms at a tenth, with 620 reconnections for each worker, and 171 ms at a fifth, with 1,170. At [the real full size](time-at-4bf6f264.md) it was 428 ms, and 283 ms at the p99, while the collapsing engine also made 77,000 other clients reconnect.

**What stands in the way** is 0.4 ms for each reconnection, where 0.3 would do. By the profile, making sockets beforehand and closing dead ones later would save a sixth. The rest is the key exchange, SHA-384 and four writes, which cannot change without changing the node's work. `--client-cores 19` gains a sixth too.

With Postgres as the source the workers still have only a fifth of the machine, since Postgres needs the rest. Expect screens to be void there at the kill.

## Two errors in the judging

- **A query was matched to another client's wait** (`d4148e38`). Each worker numbers the times at which its clients left, and the coordinator joined those lists without renumbering. So in screens, deliveries that never came were timed until some other client had left. That could invent long waits or hide them. It did not affect whether answers were right.
- **The `load` gate could fail for any engine** (`b7c6d6c1`). A storm of one old task may change only counts, which are not timed, and it then did not count as offered. Committed storms now count.

## Wrong guesses

- Parsing looked like the problem, and gained a tenth. The delays came from shared cores and from signatures.
- The phases first began 20 s after the clients had gathered. At a fifth the engine was then still using 7 cores with no load, and a reconnection's cost came out negative. They now wait until it is quiet.
- A faster generator was expected to lower every time. It doubled [the failover of SSE clients](time-at-4bf6f264.md#why-the-last-were-last). The rough mix's engine also read 8.0 cores on its 16, against 7.2 on 26. So compare builds only under one generator.
