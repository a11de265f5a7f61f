# Where the time goes at `1a88be36`

These are the last runs on one machine, to set beside [those of `7badca7b`](time-at-7badca7b.md), whose method they share. All but one are of `c6439185`, which lacks only [one fix](bugs/event-stream-is-handed-over-for-ever.md) to the retries of event streams. [The larger sizes](how-many-workers.md#the-choice) and [the fleet](fleet-through-a-lost-zone.md) have their own entries.

**A third of screens passed every gate in one run of three, and the full size fails.** Every run was exact, with no refetch, and none was void. The hosts were noisy, so each run gives the seconds for which the machine's cores waited for the host.

## A third of screens

Each column is one run with 50,000 connections, which ends with two kills.

| | seed 9620 | 9621 | 9622, of `1a88be36` | 9630, from Postgres | the gate |
|---|--:|--:|--:|--:|--:|
| seconds measured | 180 | 180 | 180 | 15 | |
| verdict | passes | **fails** | **fails** | **fails** | |
| engine cores | 8.00 | 7.87 | 8.49 | 7.14 | 13 |
| of those: serve; edges; stores | 4.7; 1.8; 0.7 | 4.6; 1.8; 0.7 | 5.0; 1.9; 0.8 | 4.0; 1.7; 0.7 | |
| GiB | 10.9 | 10.8 | 10.9 | 9.1 | 24 |
| an ordinary change: typical; p99, ms | 6.4; 21 | 6.3; 39 | 6.6; 24 | **17**; 330 | 15 |
| the p99 of the worst 10 s, ms | 37 | **251** | 82 | **395** | 100 |
| a new query's first rows, p99, ms | 50 | 97 | 67 | **889** | 200 |
| the slowest loss of access, ms | 174 | 623 | 199 | 766 | 1,000 |
| a serve node's kill; an edge's, s | 0.73; 1.14 | **2.01; 2.69** | 1.67; 1.90 | **2.64**; 1.91 | 2 |
| % of clients that never waited 1 s | 99.98 | **99.56** | **99.73** | **98.1** | 99.9 |
| cores stolen; seconds waited | 0.15; 38 | 0.37; 70 | 0.04; 39 | 0.15; 166 | |

Run 9621 also misses `broadcast`, and the run from Postgres misses that and `waking`. In that one the engine's reads took 1.75 of Postgres's cores, the walsender 0.55 and the ingester 0.40. We did not find what limits it. Postgres shares the machine, and the host was at its worst then.

In run 9620 a typical change took 2.1 ms until the ingester had it, 3.0 until its first client's socket and 0.9 until this client's. The slowest 1% took 3.5, 11.1 and 16.5. The serve nodes' threads computed for 19% of their time, were in the kernel for 3% and waited for a core for 7%.

**Memory had not levelled off.** In the fifths of run 9622 it was 9,587, 10,034, 10,344, 10,755 and 10,969 MiB. By the code it should stop growing after about 5.5 minutes, and no run was that long.

## Beside the release

These runs of 15 s alternate between `4bf6f264` and `c6439185`, in the order of the rows, under one Kestrel. Times are in milliseconds.

| load, seed | build | cores | serve; edges | GiB | median | p99 of the worst 10 s | first rows, p99 | serve kill | edge kill | waited, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| standard, 9601 | release | 5.46 | 1.01; 3.28 | 6.29 | 5.4 | 19 | 89 | 57 | 1,311 | 1 |
| | new | 5.79 | 1.83; 2.65 | 6.28 | 5.4 | 29 | 103 | 259 | 293 | 16 |
| standard, 9602 | release | 5.65 | 1.08; 3.34 | 6.25 | 5.5 | 20 | 94 | 61 | 1,327 | 5 |
| | new | 5.33 | 1.70; 2.52 | 6.43 | 5.0 | 26 | 102 | 248 | 270 | 1 |
| standard, 9603 | release | 5.29 | 0.97; 3.17 | 6.18 | 5.3 | 19 | 99 | 50 | 1,335 | 1 |
| | new | 5.49 | 1.76; 2.54 | 6.48 | 5.2 | 27 | 81 | 249 | 272 | 1 |
| a tenth of screens, 9604 | release | 10.9 | 5.52; 2.84 | 6.41 | 8.6 | 1,491 | 3,490 | 1,860 | 5,865 | 38 |
| | new | 3.69 | 1.94; 0.62 | 3.86 | 3.8 | 10 | 27 | 145 | 506 | 1 |
| a tenth, 9605 | release | 10.7 | 5.44; 2.79 | 6.24 | 7.5 | 1,073 | 3,637 | 1,270 | 5,898 | 1 |
| | new | 3.50 | 1.79; 0.59 | 3.79 | 4.3 | 96 | **249** | 1,655 | 610 | 96 |
| a tenth, 9606 | release | 10.8 | 5.36; 2.91 | 6.21 | 14.3 | 2,195 | 4,915 | 5,046 | 7,995 | 3 |
| | new | 4.87 | 2.50; 0.81 | 3.86 | 5.3 | 27 | 58 | 379 | 881 | 79 |
| rough, 9607 | release | 7.25 | 1.51; 3.97 | 11.2 | 7.7 | 77 | 146 | 85 | 1,352 | 1,231 |
| | new | 7.64 | 2.97; 2.88 | 9.98 | 6.5 | 60 | 193 | 307 | 461 | 116 |

- **A tenth of screens takes a third to a half of the release's cores.** The release fails all three runs. The new build passes two, and misses `first_rows` in the other.
- **The standard mix costs what it did in the release,** and its worst p99 is about 8 ms later. Both builds miss `cores` and `first_sync`.
- **The rough mix has one pair,** in which the new build took 5% more. Both miss `cores`.

Neither mix measured the cost of a further subscription or of leaving one. `make plots`, on a busy machine, gave 1.8 to 2.2 KiB for a subscription, where an earlier engine had 1.1 to 1.2 and the gate is 2. A write to the large team took 700 to 970 ns, where it had taken 180 to 240 on another machine. We did not look for the causes.

## What was not run

We did not measure the unit costs again, or compare with `af17b37` or Centrifugo. A worker's cost, an opening's and a takeover's are still what stand between this build and the full size.
