# Where the time goes at `7badca7b`

This is the table after the cuts in the cost of each unit, to set beside [that of `c11c7339`](time-at-c11c7339.md). The machine, the log producer and the way to count the limits are those of [the first table](time-at-4bf6f264.md). The builds are ordinary release builds. [The fleet](fleet-on-the-new-path.md) has its own table.

**A third of screens passes every gate, and the full size still collapses.** The standard and rough mixes take 7% and 21% more cores than the release `4bf6f264`. No run had a wrong state, a gap or a duplicate.

```sh
SEED=9401 SECONDS_MEASURED=180 tools/benchmarks/kestrel/measure target/release/sharedview screens/3
SEED=9402 SECONDS_MEASURED=20 tools/benchmarks/kestrel/measure target/release/sharedview screens --client-cores 9
```

## The table

**Each column is one run,** which ends with two kills. We planned two more runs of the third and one of the half with `--phases`, and had no time for them. We kept only the summaries, which lack the times at which half and 90% of the clients had gathered or come back.

| | screens, a third | screens, full size | the limit at full size |
|---|--:|--:|--:|
| connections; seconds measured | 50,000; 180 | 150,000; 20 | |
| verdict | passes | **fails, and is void** | |
| the least share of a load that was asked for | all | **64%** | |
| engine cores, of those that it could use | 9.24 of 16 | 21.9 of 23 | 5 |
| of those: serve; edges; stores; NATS and the producer | 5.3; 2.0; 1.0; 0.9 | 13.1; 4.4; 3.1; 1.3 | |
| engine memory, GiB | 11.4 | 28.7 | the gate is 24 |
| an ordinary change: typical; p99 | 6.4; 22 ms | 4.2; 72 s | 0.25 ms |
| the p99 of the worst 10 s | 49 ms | 74 s | |
| a new query's first rows, p99: on data that was read; unread | 54; 75 ms | 95; 95 s | 0.5 ms |
| a waking screen, p99 | 115 ms | 93 s | |
| the slowest loss of access | 999 ms, against 1,000 | 75 s | |
| gathering: all | 47 s | 108 s | 8 s |
| a serve node's kill: the slowest delivery | 1.34 s | 94 s | |
| an edge's kill, until current: half; all | 0.70; 1.48 s | 20; 69 s | 0.7 s |
| cores that the host stole | 0.03 | 0.01 | |

At full size `exact` fails. It counted 104,936 missing deliveries, 83,369 that were not current at the end, and 2,818 refetches. The serve node's kill cut off 5 clients, and 1,840 were never current after the edge's. The run is void because three of the generator's own delays were over their limits, but its typical delay was under 2 ms, which does not explain waits of a minute.

## A change's stages

These are mean milliseconds.

| | until the ingester takes it | until its first client's socket | until this client's | the generator |
|---|--:|--:|--:|--:|
| a third: typical | 2.1 | 2.3 | 1.7 | 0.2 |
| slowest 1% | 3.5 | 10.0 | 20.7 | 0.4 |
| full size: typical | 5.3 | 579 | 2,297 | 1.7 |
| slowest 1% | 3.5 | 968 | 14,473 | 1.0 |

## What the threads did

These are percentages of the time of each role's threads that used at least 1% of a core. Sending is in the kernel's column. None was on disk.

| | threads | computing | kernel | waiting for a core | idle | the busiest ran |
|---|--:|--:|--:|--:|--:|--:|
| a third: edge | 20 | 5 | 6 | 7 | 83 | 11 |
| serve | 26 | 18 | 3 | 7 | 72 | 37 |
| store | 7 | 4 | 2 | 5 | 89 | 11 |
| full size: edge | 48 | 5 | 4 | **24** | 67 | 10 |
| serve | 62 | 19 | 2 | **35** | 43 | 45 |
| store | 120 | 2 | 1 | 8 | 90 | 26 |

## Beside the release

These twelve runs of 20 s compare `4bf6f264` with `f95883ba`, in the order of the rows. `f95883ba` lacks `sharedview top` and the last fixes for overloads. Both ran under the newer Kestrel. `build-in` then failed on the release's producer, for a new field of columns, and has since been mended. Times are in milliseconds.

| mix, seed | build | cores | serve; edges | GiB | median | p99 of the worst 10 s | first sync, p99 | serve kill | edge kill | cores stolen |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| standard, 9301 | release | 5.82 | 1.11; 3.41 | 6.53 | 5.6 | 24 | 95 | 68 | 1,303 | 0.01 |
| | `f95883ba` | 6.32 | 2.12; 2.87 | 6.90 | 5.5 | 34 | 135 | 315 | 297 | 0.02 |
| standard, 9302 | release | 5.69 | 1.02; 3.39 | 6.45 | 5.6 | 18 | 85 | 71 | 1,360 | 0.01 |
| | `f95883ba` | 6.01 | 1.99; 2.74 | 6.88 | 5.5 | 31 | 134 | 248 | 319 | 0.01 |
| standard, 9303 | release | 5.78 | 1.05; 3.45 | 6.24 | 5.7 | 22 | 111 | 75 | 1,319 | 0.01 |
| | `f95883ba` | 6.18 | 2.08; 2.80 | 6.63 | 5.5 | 26 | 96 | 232 | 272 | 0.01 |
| rough, 9304 | release | 7.89 | 1.65; 4.26 | 10.9 | 8.1 | 77 | 159 | 77 | 1,401 | 0.01 |
| | `f95883ba` | 8.81 | 3.74; 3.09 | 10.5 | 8.0 | **209** | **344** | 268 | 844 | 0.02 |
| rough, 9305 | release | 7.26 | 1.56; 3.96 | 11.2 | 7.8 | 64 | 166 | 77 | 1,343 | 0.03 |
| | `f95883ba` | 8.35 | 3.48; 3.04 | 10.4 | 6.7 | 58 | 178 | 338 | 440 | 0.01 |
| rough, 9306 | release | 7.11 | 1.47; 3.99 | 11.0 | 7.4 | 57 | 148 | 73 | 1,417 | 0.00 |
| | `f95883ba` | 9.23 | 3.93; 3.31 | 10.4 | 7.0 | 53 | 186 | 305 | 414 | 0.03 |

All twelve were exact, with no refetch, and none was void. All miss `cores`, and every standard run misses `first_sync`. The release also misses `edge_failover` in standard. The cost of a further subscription and of leaving one was not measured.

The run with 209 ms misses `latency`, `first_sync` and `broadcast`. The machine's cores waited 129 s in all for the host during that run, though Kestrel counted almost no stolen time in its 20 s. That may be the cause. But they waited 459 s in the release's run of 9305, which passed those gates. In the other ten they waited under 9 s.

## The runs in between

Each is one run of 20 s, with seed 9201 for `9e18d8ca`, 9202 for `3da8c9c4` and 9203 for `a5608a83`. Our notes of them are partial, and mostly lack the stolen time and whether a run was void. [Three runs of `40393311`](whole-program.md) at a quarter took 9.43, 8.62 and 8.28 cores before these.

| build | load | cores | GiB | what happened |
|---|---|--:|--:|---|
| `9e18d8ca` | standard | 5.9 | | The p99 was 27 ms. It missed only `cores`, and `first_sync` with 97 ms. |
| | rough | 8.5 | 9.9 | The worst p99 was 67 ms, and the kills took 0.56 and 0.38 s. |
| | a quarter of screens | 6.4 | 7.1 | It passed. The worst p99 was 39 ms, and the kills took 1.26 and 0.98 s. |
| | half | 11.8 | 12.8 | The slowest 1% took 75 ms until the serve node's kill, which made changes 22 s late. |
| `3da8c9c4` | half | 10.9 | | The p99 was 35 to 170 ms until the serve node's kill, which made changes up to 15.6 s late. The host stole 1.2 cores. |
| | full size, on 23 cores | 21.5 | 24.3 | The p99 was 200 to 700 ms until the kills, which took 25 and 17 s. It was exact, with no refetch. |
| `a5608a83` | a third | 8.4 | 9.2 | It passed. The worst p99 was 53 ms, and the kills took 1.40 and 1.46 s. |
| | a quarter, with `--overload surge` | | | It passed, with a p99 of 60 ms. |

At half size `9e18d8ca` took 180 µs for a commit, 70 for a delivery, 977 for an opened query and 3,470 for a reconnection. At a quarter `4bf83f8d` had taken 439, 93, 1,257 and 2,660. A commit is cheaper at a higher rate in any build.

## Why the last were last, and what stands in the way

- **At full size there is too much work.** The engine used 21.9 of its 23 cores, and the serve nodes' threads waited for a core longer than they ran. The aim is 13. At half size, openings took 3.7 cores, deliveries 3.5 and commits 2.3.
- **The full size did worse than at `3da8c9c4`,** which kept up until the kills. Each is one run, with its own seed, at the edge of the machine's capacity. The serve nodes now had 62 busy threads where they had 30, since [more workers start](following-the-log.md), and each follows the whole log. That is the first suspect, and it was not tested.
- **A serve node's kill limits the size that passes.** Half the size failed there in both runs, which were before `a5608a83` made more workers start.
- **The third's longer run took more:** 9.24 cores and 11.4 GiB in 180 s, against 8.4 and 9.2 in 20 s. The builds differ too, and we do not know whether the memory levels off.
- **In standard and rough the serve nodes take at least 1.9 times the release's CPU,** which is more than the edges save.

## The support desk, beside the release

These are two pairs in turn of `sweep --scenario tenants --sizes 150000`, built without link-time optimisation. The first pair had the machine to itself. The second ran beside a check of faults, whose load differed between its two runs. No answer was wrong.

| µs of CPU for each | `4bf6f264` | `7badca7b` | the share in the first pair | the aim |
|---|--:|--:|--:|--:|
| a first screen: small tenants | 11,029; 14,717 | 7,966; 14,498 | **0.72** | 0.25 |
| large | 47,911; 64,961 | 8,239; 13,600 | 0.17 | 0.25 |
| a further query: small | 1,452; 3,089 | 561; 1,766 | **0.39** | 0.25 |
| large | 59,804; 85,356 | 1,738; 3,645 | 0.03 | 0.25 |
| a grant to all: small | 3,184; 5,335 | 1,550; 2,605 | **0.49** | 0.25 |
| large | 1,882,255; 2,227,985 | 7,960; 14,140 | 0.004 | 0.25 |
| a delivery | 265; 467 | 185; 407 | **0.70** | 0.5 |
| a resume: small | 676; 1,319 | 969; 2,397 | **1.4** | 1 |
| large | 750; 1,553 | 1,990; 4,595 | **2.7** | 1 |
| the others' p99 beside grants, ms | 926; 741 | 24; 49 | | 100 ms |
| peak memory, MiB | 912; 879 | 364; 383 | | |
