# How many workers a serve node starts

## The problem

At [`7badca7b`](time-at-7badca7b.md) the full size of screens collapsed, where an earlier build had kept up until the kills. The serve nodes now had 62 busy threads in place of 30, because [a worker started for each 12,000 queries](following-the-log.md#how-many-workers). That was our suspect, and nobody had tested it.

A further worker has a cost, since it follows the whole log and repeats the work on large views. It also has a use: the survivor of a kill can take over only as fast as its workers run.

## The runs

**Each row is one run** of `tools/benchmarks/kestrel/measure`, on a 32-core VM that ran nothing else. Each table had a machine of its own, and those differed in speed by up to a fifth, so compare rows only within a table. All were exact. A number in bold was set with `--workers`. The others are counted from the busy threads.

The first table is of `18539c38`, with seed 9501 and 20 s.

| size | workers on each node | engine cores | of those, serve | a serve node's kill, s | gathering, s |
|---|--:|--:|--:|--:|--:|
| half | **7** | 10.0 | 5.7 | 3.5 | 32 |
| | 15, by the rule | 11.8 | 7.3 | 5.5 | 53 |
| | **16** | 12.3 | 7.5 | 6.3 | 32 |
| full, on 23 cores | **7** | 19.4 | 11.6 | 27.5 | 66 |
| | **12** | 21.6 | 13.5 | 20.6 | 72 |

So the suspect was guilty. A worker costs 0.1 core at half size, and 0.19 at full size. Beyond the cores that the other roles leave, it only makes the rest wait.

**We then guessed wrongly** that fewer was better everywhere, and went back to `n` workers for `4,000 n²` queries (`1eb2ae8e`). That gave 7 at half, but 6 at a third. Four runs at half, on slower machines, had kills of 4.7 to 15.9 s, and [a trace](where-a-takeover-waits.md) showed all of the survivor's workers saturated while cores were idle. The second table is of `351c4a5b`, with seed 9503 and 10 s.

| size | workers | engine cores | a serve node's kill, s | p99 of the worst 10 s, ms | verdict |
|---|--:|--:|--:|--:|---|
| a third | 6, by the rule | 7.36 | 2.33 | 369 | fails |
| | **9** | 7.44 | 0.52 | 42 | passes |
| two fifths | 6, by the rule | 9.20 | 7.01 | 2,818 | fails |
| | **9** | 8.56 | 1.37 | 57 | passes |
| | **12** | 10.1 | 1.52 | 65 | misses `first_rows` and `patience` |
| half | **10** | 11.3 | 2.28 | 498 | fails |

The best number was about 9 or 10 at each of these sizes, which is what 16 cores leave to a survivor beside the edges and stores.

## The choice

| option | |
|---|---|
| In proportion to the queries (`a5608a83`) | It gives enough at a third, too many at half, and a collapse at full size. |
| By their square root (`1eb2ae8e`) | It gives too few for screens. |
| The same, with a smaller step | Not built. The standard mix would get about six workers for four, and its kill already takes only 0.3 s. |
| By the cores that are free | Not built. Users are placed before there is a load, and the other roles' share cannot be known then. |
| **By the square root, with a narrowed query as a third of a subscription, and not a tenth** (`8caacefa`) | Chosen. A takeover pays for each narrowed query. Loads without them are unchanged. |

The weight was chosen from Kestrel's runs. The third table is of `8caacefa`, with seed 9504 and 10 s.

| size | workers | engine cores | GiB | a serve node's kill, s | p99 of the worst 10 s, ms | verdict |
|---|--:|--:|--:|--:|--:|---|
| a third | 9 | 7.63 | 9.2 | 0.82 | 31 | passes |
| two fifths | 9 | 9.39 | 10.6 | 1.79 | 109 | misses `latency`, `first_rows`, `waking` and `patience` |
| half | 11 | 11.2 | 12.5 | 2.43 | 244 | misses those and `failover` |
| full, on 23 cores | 14 | 20.4 | 22.8 | 19.1 | 12,190 | fails, but is exact and recovers |

The rule does worse at two fifths than `--workers 9` did, with the same number. Workers that start late get fewer users: in the trace, the last took over a third as many channels as the others. That is our explanation, and the two runs were on different machines.

## What is left

- **Nobody moves between workers.** A node whose users turn out to be costly after they have arrived cannot use its other cores. [The comparison with Zero](peer.md#the-new-path-beside-zero-1140) shows that: 5,000 users get two workers, which are saturated at 5,000 commits a second on a machine with eight cores. A channel can already go on from its mark on another node, and the same could serve between workers. That would also remove the guess in this rule.
- **Colleagues are not put on one worker.** We estimated a gain of 5% at half size, and did not build it.
