# Held rows: written blindly, read backwards

## The problem

A move needs one group at the newest position, fast, because live clients wait for it. A paged first sync needs
a group at one fixed position for as long as the paging lasts. And nothing may hold up the log.

## Options

**A snapshot from the fill, plus the history since.** Following the log would then never touch a held group. It
was not built, because two measurements bound it. In a profile of the benchmark (`perf`, 24 s, busy machine), the
tree's memtable and its compaction were about a seventh of the node's 0.12 cores: that is all there is to save.
And reading history costs 12–15 µs a change, so a group that changed 100 times since its snapshot would take
about 1.4 ms instead of 0.15, and one that changed 100,000 times over a second. Every snapshot would also have to be
rewritten before its history aged out.

**Blind writes** (kept). Each change to a held group overwrites the row, unread. A read at an earlier position
undoes what came later, which for a move is nothing or nearly. Changes reach the history before the rows, and
readers look in the other order, so they need neither a snapshot nor the writer's lock.

Undoing afresh for every page is quadratic when a huge group is busy. Past 1 MiB the undo is sorted once into a
space on disk, extended for each page, and moved out of the lane that serves moves. A test counts the bytes read
for 4,000 and for 32,000 rows.

## The tree's threads were half the cost of filling

The benchmark with six times the projects fills and reads 12 million rows, 2.3 GB. One run each, at load averages
of 70, 115 and 150, so the wall times mostly measure the machine:

| | default tables, 2 workers | 8 MiB tables, no filters | and 4 workers (kept) |
|---|--:|--:|--:|
| written, whole run | 15.7 GB | 9.8 GB | 10.2 GB |
| CPU of the tree's threads | 90 s | 56 s | 32 s in the busiest three |
| CPU in all | 184 s | 130 s | 106 s |
| wall time of the fills | 130 s | 104 s | 160 s |
| move of 100 rows, p50 | 502 µs | 203 µs | 188 µs |
| peak resident | 290 MB | 280 MB | 332 MB |

The guess was that fills, whose keys ascend, would be moved down the tree without being rewritten. But every
memtable also has bookkeeping at both ends of the key range, and so overlaps the whole first level, which by
default is four times the size of what is merged into it. Smaller tables shrink that level.

Two workers were chosen to be frugal, and cost more than four. Their CPU times were suspiciously equal: fjall's first
worker never compacts, and puts the request back on the queue in a loop for as long as the other is busy.

Filling is still the store's dearest work, at about 9 µs a row with the benchmark's own generating and reading. Packing a small group's rows into one
value is the next thing to try; its difficulty is deleting a row from a pack without reading it.

## What the tree does not notice

Damaging each file in turn, and reading its recovery code, showed that fjall takes a bad tag in a journal for a
torn tail and carries on, and reports some lost files as "invalid argument" or "file exists". Each write now
replaces a numbered key left by the one before, so a hole in the sequence is seen on opening.

## Writes wait in memory while the tree syncs

The save's `fsync` holds the tree's journal, so once a second the log's row writes waited for the disk, and every move with them.
Writes now go to a queue of at most 16 MiB, which readers see, and a thread hands them to the tree. Old and new ran side by side three times
(`cargo bench -p sv-store -- 10`, load average about 100), and again with 100 ms added to every `fsync`:

| | old | new | old, slow disk | new, slow disk |
|---|--:|--:|--:|--:|
| a move as soon as its batch is out: p99, ms | 5.4–6.0 | 4.9–6.4 | 72–97 | **5.2–5.8** |
| the worst one | 49–56 | 72–121 | 522–735 | 524–717 |
| p99 beside a fill of a million rows | 27–49 | 25–30 | 560–1,300 | 514–751 |
| that fill, s | 6.0–7.0 | **3.7–4.2** | 29–31 | 13–24 |
| cores to follow the log | 0.12–0.13 | 0.13–0.14 | 0.11 | 0.13–0.23 |

We had blamed this `fsync` for the spikes in Kestrel's latency. On a disk like ours it makes no difference to a move. It is kept for slower disks,
and because a fill now reads while the tree writes.

## Still open

A fill that outruns a slow disk fills the queue, and the log's writes then wait behind it. The worst move on the slow disk did not improve, and was not traced.

## Why the store's CPU rose during a run

[In the first fleet](fleet.md#the-earlier-runs-in-brief) it went from 8.4 to 12.8 cores in three minutes. At a 32nd of that load it stayed at
0.35 to 0.42 cores, but for one sample. So the two suspects were each scaled up alone, and both grow. Neither is a leak. Their shares of the fleet's rise were not measured.

**Compaction, until the tree settles.** A run begins with every group freshly filled and in one piece, and updates take about two minutes to
work down through the levels. `cargo bench -p sv-store -- 600 steady` has 10 million held rows and 25,000 changes a second, with Kestrel's skew, which is about
one of the fleet's five stores. These four ran side by side, once, at a load average of 30 to 90. Each cell is cores in all, and the tree's part of them.

| | first minute | 1 to 3 | 3 to 5 | last 2.5 of 10 | a move at the end, p50 |
|---|--:|--:|--:|--:|--:|
| as it is (kept) | 0.43, 0.22 | 0.55, 0.34 | 0.57, 0.37 | 0.56, 0.37 | 284 µs |
| memtable and tables four times the size | 0.41, 0.18 | 0.47, 0.23 | 0.49, 0.24 | 0.48, 0.28 | 399 µs |
| 8 runs in the first level, not 4 | 0.30, 0.08 | 0.38, 0.16 | 0.43, 0.21 | 0.49, 0.29 | 440 µs |
| levels 4 times apart, not 10 | 0.33, 0.12 | 0.43, 0.22 | 0.45, 0.24 | 0.52, 0.32 | 372 µs |

It is level from the third minute. The others looked better after three minutes than they were after ten. They save at most 0.08 core, which their slower
reads give back at under 1,000 moves a second, and each of the fleet's stores answers more than that.

**Resumes, for as long as absences lengthen.** Kestrel resumes a random one of the clients that have left, so the mean absence grows with the age of the run. With its
churn raised sixteenfold, to half the fleet's, two stores went from 0.49 to 0.71 cores in 180 s. Reading history went from too little to show to 23% of a profile,
and scanning rows from 13% to 16%. That is a block read for each change that a client missed, or that a roll-back undoes. It follows
the clients' habits and not the node's uptime, and `--retention` bounds it. It was left alone. Smaller blocks would cut it, at the price of larger tables of blocks.
