# A load generator that measures the engine

**The problem.** With 24,000 clients, one engine had a p99 of 105 ms under two of Kestrel's workers, and 33 ms under five. A worker spent 160 µs on each client of a storm, where the engine spent 37. Nothing in the report showed it.
None of the gains below is the engine's: the runs that show them are all of `2b732361`. [The last section](#two-comparisons-with-the-baseline) compares later builds with it.

## What each change gained by itself

A profile of a worker showed JSON scanning and inflating, and otherwise the cost of waking up. These runs have two workers, the engine and the log producer on six cores of a busy AMD VM. Each variant ran three times, in turn. The last three rows switch one change off, with a patch that was not kept. Times are in ms.

```
kestrel run --profile machine --producer … --rows 1000000 --subscriptions 6000 --clients 24000 \
    --commits-per-second 5000 --views 0.2 --seconds 20 --seed 1 --workers 2
```

| generator | storm of 100 tasks | its own part | p99 | p99 of the worst 10 s |
|---|--:|--:|--:|--:|
| the old one | 143, 167, 146 | | 76, 239, 116 | 177, 281, 231 |
| `e6afc32b` | 40, 52, 44 | 5, 18, 10 | 26, 34, 28 | 29, 39, 39 |
| parsing for each client | 132, 92, 98 | 80, 51, 64 | 32, 32, 39 | 46, 44, 49 |
| inflating for each client | 108, 70, 106 | 54, 35, 65 | 40, 30, 34 | 48, 36, 41 |
| reconnecting without turns | 77, 73, 83 | 17, 22, 35 | 173, 77, 184 | 322, 164, 270 |

- **Parsing and inflating once.** The engine compresses a large transaction once for all its clients, so a worker keeps its latest results by their input. The key is the bytes themselves, and each client still has its own checksum and digests, so nothing less is checked.
  The four bytes of a flush can also occur inside a block, about once in 4 GB. So a piece counts as whole only if the inflater accepts a last block after it.
- **Turns.** The clients of a killed node now connect one for each poll of the sockets. **This, and not the storm, was most of the p99,** which we had guessed wrongly: their reconnections held up the bystanders on the same thread.
  The last row's storms are slower too, though turns play no part in them. That shows how noisy these runs are.
- At first, new clients took turns too. They then queued behind a failover for 180 ms, so only clients that lost a connection do.

The workers' CPU did not change, at 0.3 core. It is about 16 µs for an ordinary delivery, mostly waking up and missing the cache. We did not measure a bare `recv` beside it, or try another allocator or event loop.

At full size with the log producer, on 32 idle cores, there was one run of 20 s for each generator. The storm fell from 272 to 103 ms, and the p99 of the worst 10 s from 102 to 55 ms. The engine's cores rose from 6.2 to 6.7. The new run had a secret, and 16 workers to wake in place of 11, and we did not separate those.

**With Postgres at full size, the p99 did not fall.** It is 206 to 247 ms in the worst 10 s, and 1,556 in a run that the host disturbed, where [earlier builds](earlier-runs.md) had 146 to 334. The generator's part is now known to be 16 to 22 ms. The engine and Postgres also have fewer cores than they had, as below.

## Where the clock stops

We could have stopped it at the kernel's time of arrival, or read the sockets on one thread and checked them on another. Either takes the generator out of the figure, but also lets a figure be better than any client could see, and a long poll must be parsed before the next request anyway. We built neither.
The clock stops where it did, and the kernel's time gives the generator's own delay beside it.

## Cores of their own

| mix and source | the clients' cores | own p99 of the worst 10 s (limit) | own delay in the failover (limit) |
|---|---|--:|--:|
| standard, producer | shared, 16 workers | 3.6 (10) | 64 (200) |
| standard, overloads with the engine on 7 cores | 25, with the producer | 1.5, 0.6 (10) | |
| standard, Postgres | 11 | 7 to 13 (10) | 182 to 268 (200) |
| `bench-rough`, Postgres | shared, 16 workers | 55, 29 (20) | 313, 179 (400) |
| rough, Postgres | 6 | 13 to 44 (20) | 512 to 598 (400) |

On shared cores beside Postgres, the median own delay was 1.4 to 2.5 ms, and on cores of their own it is 0.1 ms. We put that down to queueing behind 250 backends. So the clients now have cores of their own (`9f412436`, `7327d924`).

**That is not enough for the raised limits.** Ten of the twelve runs with Postgres were void under them, and none under the first limits. A failover costs a worker over 100 µs for each client, in closing a socket, a refused retry and a new connection, and 12,500 clients fail over at once.
The first row suggests that more workers would do, but 32 cores have no room for them beside this engine's rough mix. We did not try shared cores on the standard mix with Postgres. An engine that meets its budget of cores leaves room for a larger `--client-cores`.

## What a report had been hiding

- A client that left, or was never served, took its wait with it. It now records its position and the time, and the oracle finds each change that it was due. A run of the standard mix on a quiet host has a few hundred, about as many as should be in flight when clients leave.
- A first sync or a failover that never ended had no sample.
- A node that hung, with its backlog full, was taken for one that had been killed, and its clients were left out of `latency`. We found that by stopping both store nodes and a serve node for good, to see that such a run ends with a verdict. It did, with 1,620 clients that were never current.

`patience` leaves out the killed node's clients, since the rough mix allows them 2 s. It counts the sleepers' resumes.

## Quick runs

A copy of the loaded data takes 5 to 6 s to start from, where loading takes 35 to 130 s. It is named by a hash of the schema, the seed, the small tables and a sample of the tasks, so a change to the generator cannot find a stale one.

`make bench-rough` took 218 s with loading and 124 s without. Of the latter, 36 s went on reading the log and on Postgres's answers to a hundred queries, one after another. They now run together, which took 16 s in the larger rough runs. We have not timed the reproducer since.

No test was removed or loosened. Two were given the new fields and arguments.

## Edges

Behind edges a client keeps its connection when its serve node dies, so Kestrel cannot tell whose node it was. Every delivery that is under way from the kill until the gate's limit is therefore judged by `failover`, and later ones by `latency`.
That is laxer for bystanders during those 1 or 2 s than it is without edges.

Three more repairs apply to whichever engine is run:

- **The rough mix's writers were 2 s behind their schedule.** We had guessed at the locks of the 5,000-row transaction. `pg_stat_activity` showed a one-row update running for 1.9 s with no lock to wait for, which we took for the merge of a GIN index's pending list. The list is now a sixteenth of the size, and in six runs at full size they were 0.4 to 0.9 s behind.
- **Waking the clients was billed to the engine.** 17 to 20% of an edge's samples were in the kernel's unlock after a wake-up. A worker now sleeps for 200 µs before it waits for its sockets, which raised its median own delay from 0.06 to about 0.5 ms.
  The one pair of runs that should have shown the gain was spoilt by the next item, so we have no figure for it. Cores from before and after it are not comparable.
- **The log producer's scan of keys made every task,** under the lock that its writes need, and put them 2 to 8 s behind.

Kestrel also uses mimalloc now, since glibc's allocator was a sixth of its profile. We did not time that by itself.

## Two comparisons with the baseline

Both ran the standard mix for 60 s on a VM with 32 cores, with `2b732361` and a newer build in turn, under the same generator. Times are in ms, and no run is left out.

### The first: `7327d924`, seeds 201 to 203

| | raised limit | baseline | `7327d924` |
|---|--:|--:|--:|
| seconds that the cores waited for the host | | 160, 12, 5 | 1, 6, 3 |
| ordinary changes, p50 | 6 | 23, 19, 19 | 19, 19, 20 |
| p99 of the worst 10 s | 50 | 1,573, 198, 187 | 208, 206, 220 |
| broadcasts, p99 of the worst 10 s | 150 | 1,483, 226, 247 | 264, 239, 281 |
| both together, which is the first gate (250) | | 1,556, 206, 209 | 227, 215, 247 |
| slowest delivery | 2,000 | 3,490, 913, 745 | 758, 549, 799 |
| last client of a storm | 250 | 2,089, 264, 307 | 303, 299, 348 |
| first syncs, p99 | 50 | 1,778, 207, 293 | 216, 381, 381 |
| failover | 1,000 | 2,327, 1,835, 2,195 | 2,114, 2,179, 2,359 |
| clients that never waited 1 s, % | 99.9 | 75.9, 100, 100 | 100, 100, 100 |
| engine cores | 3.5 | 6.45, 6.26, 6.26 | 6.10, 6.28, 6.41 |
| peak memory, GiB | 12 | 3.57, 3.51, 3.53 | 3.61, 3.66, 3.68 |
| Postgres's cores | | 7.4, 7.0, 7.0 | 6.9, 7.0, 7.1 |
| the generator's own p99 of the worst 10 s | 10 | 6.9, 11.5, 7.9 | 8.5, 9.2, 13.1 |
| its own delay in the failover | 200 | 201, 268, 182 | 209, 199, 249 |
| verdict under the raised limits | | void, void, fail | void, fail, void |

The two builds use the same CPU, within the spread of the runs. The newer one has 1 to 4% more memory. In the two pairs that the host left alone, its p99 was 4 and 18% higher, and its first syncs were slower. Three runs cannot tell whether that is chance.

Four runs are [void](design/kestrel.md#the-generators-own-delay) under the raised limits, and none under the first ones. The generator's delay is about a twentieth of the p99 and a tenth of the failover, so it does not explain the misses.

### The second: `bc4e33f2`, seeds 301 to 303

That left the question of whether the finished build costs more than the baseline. We ran one more set, on fresh seeds and a fresh VM. All six runs were exact.

| | raised limit | baseline | `bc4e33f2` |
|---|--:|--:|--:|
| seconds that the cores waited for the host | | 20, 70, 114 | 83, 19, 4 |
| ordinary changes, p50 | 6 | 25, 24, 24 | 27, 21, 20 |
| p99 of the worst 10 s | 50 | 713, 1,147, 416 | 594, 257, 237 |
| broadcasts, p99 of the worst 10 s | 150 | 721, 1,212, 422 | 594, 332, 313 |
| both together, which is the first gate (250) | | 717, 1,155, 416 | 594, 272, 268 |
| slowest delivery | 2,000 | 1,622, 3,949, 1,335 | 1,311, 733, 639 |
| last client of a storm | 250 | 627, 2,392, 700 | 836, 565, 373 |
| first syncs, p99 | 50 | 831, 1,925, 618 | 1,393, 598, 264 |
| failover | 1,000 | 3,211, 5,112, 2,490 | 3,260, 2,720, 2,179 |
| clients that never waited 1 s, % | 99.9 | 99.05, 93.07, 99.99 | 99.94, 99.99, 100 |
| engine cores | 3.5 | 7.29, 6.89, 6.87 | 6.98, 6.59, 6.52 |
| peak memory, GiB | 12 | 3.65, 3.54, 3.49 | 3.71, 3.71, 3.61 |
| Postgres's cores | | 7.2, 7.1, 7.1 | 7.2, 6.8, 6.8 |
| the generator's own p99 of the worst 10 s | 10 | 4.1, 5.7, 4.9 | 5.2, 8.1, 6.6 |
| its own delay in the failover | 200 | 272, 289, 210 | 403, 205, 184 |
| verdict under the first limits | | fail, fail, fail | fail, fail, fail |
| verdict under the raised limits | | void, void, void | void, void, fail |

| newer build against the baseline, in each pair | first set | second set |
|---|--:|--:|
| seconds waited for the host, baseline / newer | 160 / 1, 12 / 6, 5 / 3 | 20 / 83, 70 / 19, 114 / 4 |
| engine cores, % | −5, 0, +2 | −4, −4, −5 |
| peak memory, % | +1, +4, +4 | +2, +5, +3 |
| ordinary changes, p99 of the worst 10 s, % | −87, +4, +18 | −17, −78, −43 |
| first syncs, p99, % | −88, +84, +30 | +68, −69, −57 |
| last client of a storm, % | −85, +13, +13 | +33, −76, −47 |
| failover, % | −9, +19, +7 | +2, −47, −12 |

- **Memory is 1 to 5% higher,** in all six pairs. We have not looked for the cause.
- **There is no sign of more CPU, and we claim no gain.** The baseline itself went from 6.26–6.45 cores to 6.87–7.29 between the sets, which is more than the builds differ by. It also had 5% more than the newer build in the first set's disturbed pair.
- **The question of latency is still open.** The higher p99 did not recur, but the second set has no quiet pair. In each of its pairs, the run that waited longer for the host had the slower first syncs, storm and failover. During the measured minute, the host took 0.23, 0.30 and 0.48 cores from the baseline, and 1.12, 0.05 and 0.02 from `bc4e33f2`.
- **A small loss is not ruled out.** The one quiet run of `bc4e33f2` had 6.52 cores and a p99 of 237. The baseline's two quiet runs had 6.26 cores, and 187 and 198. They differ in VM and seed too.
- **The first limit on latency, 250 ms, was met in five runs of the first set, and in none of the second.** `bc4e33f2` had 594, 272 and 268, so the manual no longer says that the engine meets the first limits.

The method has a flaw. The baseline always ran first and loaded the data, and the newer build started from the copy. So the baseline's wait for the host covers 35 to 70 s more, and any after-effect of loading falls on it alone. The next comparison should load the data beforehand, and swap the order in every other pair.

### The rough mix: `9f412436`, seeds 101 to 103

Both builds had 13 serve nodes, 10 million rows and runs of 40 s.

| | raised limit | baseline | `9f412436` |
|---|--:|--:|--:|
| seconds that the cores waited for the host | | 11, 103, 17 | 99, 303, 19 |
| ordinary changes, p50 | 15 | 204, 606, 334 | 393, 1,622, 223 |
| p99 of the worst 10 s | 100 | 13,566, 21,627, 10,158 | 19,661, 35,127, 5,145 |
| broadcasts, p99 of the worst 10 s | 250 | 5,997, 8,716, 6,717 | 7,307, 33,817, 2,982 |
| slowest delivery | 2,000 | 19,399, 42,992, 18,874 | 27,656, 51,905, 13,959 |
| last client of a storm | 1,000 | 17,170, 41,419, 15,991 | 25,166, 46,399, 10,748 |
| first syncs, p99 | 250 | 4,653, 7,176, 3,916 | 7,274, 15,139, 3,850 |
| failover | 2,000 | 8,782, 14,221, 9,044 | 10,093, 16,318, 9,372 |
| clients that never waited 1 s, % | 99.9 | 28, 13, 17 | 16, 13, 26 |
| engine cores | 5 | 10.95, 9.72, 10.41 | 10.05, 9.23, 10.71 |
| peak memory, GiB | 12 | 6.8, 7.3, 6.9 | 7.3, 8.4, 7.0 |
| Postgres's cores | | 8.6, 8.5, 8.3 | 8.2, 8.8, 8.3 |
| writers behind schedule | 1,000 | 2,884, 1,868, 1,958 | 2,245, 2,040, 1,958 |
| the generator's own p99 of the worst 10 s | 20 | 34, 44, 13 | 18, 16, 32 |
| its own delay in the failover | 400 | 569, 598, 573 | 512, 573, 586 |

All six runs are void under the raised limits, and fail the first ones. All miss `load`, because some write was confirmed about 2 s late. The second run of `9f412436` also missed `source` and `stalled`.
The delays follow the time that the host took, so these runs do not rank the two builds. The queries that reach a view of 50,000 values are the latest, with medians of 2 to 23 s. The plain filters have 0.1 to 0.4 s.
