# Does the cost level off?

## The problem

In one run of three minutes the engine went from 4.2 to 6.2 cores. [The fleet](results/fleet.md) went from 47 to 61 cores in four minutes, and after eight its memory was still rising. A short run cannot tell a cost that is settling from
one that grows for ever. [Two causes](store-held-rows.md#why-the-stores-cpu-rose-during-a-run) were known: compaction, until the tree settles, and resumes, for as long as absences lengthen. The second led to [clustered history](clustered-history.md).

## The gate

Kestrel's `level` gate asks that cores, memory, disk and p99 in the last fifth of [a long run](design/kestrel.md#long-runs) are within 10% of the middle fifth. We made two runs of 30 minutes with the `filters` part, on real Postgres and virtual
machines of 8 cores whose hosts had other tenants. Neither is the whole `machine` profile: in a trial at 25,000 commits a second, Postgres filled its machine and fell 3 s behind. [The verdicts](results/kestrel/level.txt) have every gate.

**Both runs were exact, with no refetch. In both, cores, memory and disk were level, and the gate failed on the p99.**

| | first fifth | second | middle | fourth | last | change |
|---|--:|--:|--:|--:|--:|--:|
| *Four machines: 159,000 clients, 15,000 commits and 100,000 deliveries a second* | | | | | | |
| cores | 6.30 | 6.16 | 6.38 | 6.44 | 6.32 | 1.0% |
| memory, MiB | 4,650 | 4,818 | 4,873 | 4,887 | 4,897 | 0.5% |
| disk, MiB | 4,534 | 10,212 | 11,789 | 11,904 | 11,934 | 1.2% |
| p99, ms | 80 | 64 | 84 | 93 | 105 | **26%** |
| *One machine: 40,000 clients, 6,250 commits and 25,000 deliveries a second* | | | | | | |
| cores | 2.02 | 1.92 | 1.96 | 1.91 | 1.92 | 2.1% |
| memory, MiB | 1,992 | 2,186 | 2,214 | 2,216 | 2,312 | 4.4% |
| disk, MiB | 1,834 | 4,149 | 4,722 | 4,721 | 4,685 | 0.8% |
| p99, ms | 91 | 64 | 123 | 150 | 514 | **317%** |

One thing does still grow. A store node's resident rows rose by 50 MB in each fifth of the first run, because new clients keep asking for rows that nobody has read. `--held-bytes` bounds that.

## The p99 on four machines: the clocks drifted

The median second had a p50 of 22, 26, 32, 40 and 46 ms in the five fifths, and a p99 of 52, 56, 63, 72 and 79. So the whole distribution moved by about 6 ms in each fifth, and kept its shape. The engine's own measure of delivery rose by 27 and 36 ms on two of
the machines, and by 3 ms on the third, although all three had the same load. Nothing kept their clocks in step: two other machines were 19 and 39 ms from Postgres's after half an hour.

Kestrel compared the clocks only when a process joined. It now compares them again at the end, and [corrects for a steady drift](../tools/benchmarks/kestrel/src/control.rs). That has a unit test, but no long run on several machines has used it.
Drift explains about 14 of the 21 ms between the middle fifth and the last, so this run might have failed anyway.

It failed two more gates:

- **`latency`.** The worst was the failover, whose bystanders waited up to 2.2 s. Nearly all of them were on the one machine that reconnected the dead node's 10,000 clients, which was 90% busy. Before the failover no delivery took over 0.5 s.
  But about 60 seconds had a stall of some 200 ms on every serve node at once, and in one window of 10 s, 1.4% of deliveries took over 250 ms with the drift included. Ingest's metric shows that those stalls came before the broadcast. Postgres's
  machine had [BBR](walsender.md), which stalls like that, but we did not prove that it was the cause.
- **`load`.** A write was confirmed 2.2 s late. The only time that the progress lines show the writers falling behind is three seconds during which the host took 2.4 to 2.8 of the 8 cores of Postgres's machine.

## The p99 on one machine: the host was busy

The second run was made to have only one clock. But its host took 17% of the machine's time in the last fifth, against 0.5 to 3.2% in the others. Of the 162 seconds with a p99 over 250 ms, 151 were within two seconds of one in which
the host took over 10%. Nine of the other 11 were the storm of 100 tasks and the failover, and none of the 11 had a p99 over 371 ms. The same stretch failed `latency`, `storm` and `load`, with the host taking over 40% at the worst moments of the first two.

Among the seconds in which the host took under 2%, the median p99 was 47, 40, 47, 45 and 51 ms in the five fifths. That suggests that the latency is level too. **It is not a pass:** the gate needs half an hour on a machine that nobody else uses, and has not had that.

This run also failed `memory`, by 3 bytes a subscription. [That has been mended.](revisions.md#how-it-works)
