# Why reads miss the row cache

## The problem

In Kestrel's screens 2% of openings are on unread data, yet [an opening costs the stores 107 to 137 µs](cost-of-an-opening.md). [In the fleet](fleet-on-the-new-path.md) 21% of reads missed [the row cache](row-cache.md), and 4,100 ordered reads a second reached the stores, which saturated first.

**The causes were counted, and no code was kept.** A change removed nine tenths or more of the ordered reads that reach a slow store, but clients were worse off in most runs.

A temporary trace wrote a line for each read that the cache sent to the store, with the state of each of its groups. The load was `screens/10` at `f95883ba`, on a 32-core VM with a load average of 90 to 150. Counts are of both serve nodes. The engine's fetches for its summaries and directories do not pass through the cache, and were not counted.

## A healthy node misses only what it has never read

These are 13 s of one run, with about 9,750 openings. The cache answered 29,704 reads at once, and the stores were asked 842.

| cause | reads of the store | of which the source was asked |
|---|--:|--:|
| a related row that the node has never read: a project, by its primary key | 366 | 178 |
| unread data, which is the 2% | 194 | 194, by the load's design |
| the changes between a reader's position and the writer's, beside a fill | 195 | 0 |
| the engine's moves and views, which are not admitted | 74 | 4 |
| other groups of tasks | 8 | 0 |
| a task by its primary key, for a subscription of its own | 5 | 4 |
| a group that is too large, or no room in the cache | 0 | |

- **The first suspect was wrong.** Lookups by a query's own key are 5 reads in 842. A lens searches its scope's cached groups instead.
- **Related rows double the reads of the source.** They are 44% of the stores' reads, and 65% with the changes that go with them. Each is a first read, of 2.6 rows on average. 150 of the 366 are for a change that brings a task into a window, and not for an opening. A store [fills a small table whole](../crates/store/src/node/read_ahead.rs), but it did not do so here for `projects` or `team_members`. Which of its limits prevented that was not checked.
- If the stores' 107 µs for each opening is all fills, each of those 29 reads of the source a second costs them 2.8 ms. That agrees with the 2 ms that a fill is known to cost. So about half of that time is unread data, and half is related rows. This is an estimate, and no profile was divided by cause.
- **A fill has a second read whenever its reader is behind the writer,** if only by one batch. All 195 were empty. A store answers those from memory, so they cost little more than the call.
- Four reads met a group that had been evicted. Two were for a position before a cached group's first change, and fetched what they lacked. No read of a lens was passed on to the store.
- **The cache is still warming.** The run is 15 s long, so first reads of related rows should become rarer in a longer one. That was not measured.

## The 21% is mostly views and catch-ups

While 15,000 clients gathered, the same run had 205,913 hits and 57,580 reads of the store. `sharedview_group_reads_total{from="store"}` counts only those that are passed on, and not fills. They were 33,193, or 11% of the reads that it counts.

| reads while clients gather | |
|---|--:|
| a view's rows, passed on by design, since the view keeps them | 26,823 |
| a view's changes, passed on, and all empty | 6,134 |
| fills of related rows | 8,637 |
| fills of tasks | 6,055 |
| the changes beside those fills, all empty | 9,285 |
| others | 646 |

The fleet's counters agree. Before any commit flowed, and so before any ordered read reached a store, one serve node had 8,516 hits a second and passed on 1,331 reads. It extended 360 views and read 487 catch-up pages a second. So the 21% is not a rate at which lenses miss.

## Ordered reads reach only a slow store

To make the stores slow, both were paused for 400 ms of every 450, for 15 s that included the kill of a serve node and of an edge. Lenses then passed on 697, 1,287 and 344 ordered reads in three runs.

| why the read was passed on, in those three runs together | |
|---|--:|
| No fill could begin. A process allows 256, but each of its workers lets 672 reads ask the store. | 71% |
| Another reader was filling one of its groups. A move does not wait for that, and any other read waits 250 ms. | 18% |
| A group lacked earlier changes, and the read could not fetch them: no fill could begin, or it had used its one fill. | 11% |

Each of these sends all the read's groups to the store, cached or not, and fills nothing. So the next reader does the same. That is a way in which a slow store makes itself slower. The fleet had no such trace, so it is not known that the shares are the same there.

## What was tried

`b070aae2` has three changes, and the next commit reverts them.

1. **The bound** of 256 counts only fills whose readers have left.
2. **The wait** for another's fill is twice the time that the store's slower reads now take, up to 2 s.
3. **A second fill** is allowed to a reader who has waited for another's.

Each figure is one run with the paused stores. Two runs often shared the machine. All were exact.

| | ordered reads passed on | first rows, p99 in s | clients behind at second 20 |
|---|--:|--:|--:|
| unchanged | 697; 1,287; 344 | 0.9; 1.7; 0.9 | 29; 273; 31 |
| the bound alone | 256; 310 | 8.6; 5.1 | 4,163; 3,321 |
| the wait and the second fill | 1,115 | 3.2 | 2,423 |
| all three | 21; 30 | 3.4; 1.4 | 2,571; 281 |

The stores used 0.27 to 0.32 cores in every run, and their reads of all kinds did not clearly fall, since fills took the place of the reads that were passed on. Four of the five changed runs were far worse for clients than any unchanged run, and why was not found. The two with the bound alone ran together on a busier machine, where gathering took 44 s in place of 35. One guess is that a reader who waits for a fill holds its worker's turn at the store for longer.

A paused store is late, but has CPU to spare, so this test gives no reward for sparing it work. The fleet's stores were short of CPU. The changes may gain there, and that was not tested. The commit passed the tests of `sv-rows`, and was not simulated.

## What to do next

1. **Time `b070aae2` against stores that are short of CPU,** on a quiet machine, with enough history for old positions to be dear. Pinning both stores to one busy core was too little at a tenth of the size: about 20 ordered reads were passed on, apart from those of a node that had just started.
2. **Fill a late reader's rows at the writer's position.** A fill fetches the changes since the reader's position anyway, and the cache can undo them. Today the store reads that history twice, once to roll the rows back. The history under reads of rows and of changes was 14% of a store in the fleet. This was not built.
3. **Make first reads of related rows cheaper,** by gathering them into fewer reads of the source. They are about half of what an opening costs the stores.
4. **A node that has just started fills nothing for a position before its start.** That passed on about 250 ordered reads after the kill, even with healthy stores.
