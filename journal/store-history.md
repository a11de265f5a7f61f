# The store's history: once per arrangement in an LSM tree, or once in indexed segments

## The problem

A store node must keep every change, for hours, findable by group. Kestrel makes 25,000 changes a second, each
in three or four arrangements, on two copies, and the whole engine has 6 to 13 cores. Nine changes in ten are
never read. So the cost of writing matters most, then the catch-up that finds nothing, then everything else.

## What was built

**A. One entry per arrangement** (`2bbb47a`, removed in `c42a90a`). The key is `(group hash, position, primary
key)` and the value is both rows, in the same fjall tree as the held rows. A table of four million "last touched"
positions answers some empty catch-ups from memory. About 200 lines. Retention is a sweep that writes a tombstone for
every entry; no run was long enough to pay for it, which flatters A.

**B. Segments** (kept). Changes are appended once, in 8 KiB LZ4 blocks. The index maps 32 bits of a group's hash to
the blocks it appears in: in memory while the segment is open, sorted pages after it is sealed, with a Bloom
filter in memory for recent ones. Readers recompute the key from the row, so a collision costs only time.
Retention removes files. About 1,000 lines.

## Numbers

`cargo bench -p sv-store -- 30`: 25,000 updates/s of 190-byte rows, four arrangements, two million held rows.
Three runs of each, alternately, on 32 shared cores at a **load average of 90 to 150**. CPU and bytes are
usable; every time is inflated, the p99s most. Both ran with fjall's default compaction. Reads ran beside the writes.

| | A | B |
|---|--:|--:|
| changes/s achieved | 25,001 · 22,068 · 22,722 | 24,994 · 24,999 · 25,006 |
| cores | 1.22 · 1.06 · 1.24 | 0.15 · 0.14 · 0.13 |
| bytes written per change, held rows included | 9,527 · 9,155 · 10,137 | 296 · 236 · 236 |
| bytes of history per change | 1,514 before compression | 172 on disk |
| directory after 30 s, held rows included, MB | 1,978 · 1,452 · 2,093 | 589 · 592 · 590 |
| resident, MB | 284–325 | 216–233 |
| move of 100 rows, p50 | 275–394 µs | 132–155 µs |
| the same, p99 | 10.5–11.5 ms | 1.4–5.8 ms |
| first sync of 1,000 rows, p50 | 4.5–7.2 ms | 1.5–1.7 ms |
| empty catch-up over 5 s, 1 group, p50 | 1.1–1.2 µs | 0.9–1.3 µs |
| the same, 100 groups | 2.5–3.9 ms | 4.2–5.9 µs |
| the same, 50,000 groups | 0.9–1.5 s | 3.3–13.5 ms |
| catch-up finding 49 changes in 100 groups | 53–80 ms | 0.6–0.8 ms |

Only B finished the rest, in single runs on the same busy machine. A transaction of a million rows was applied
in 3.7–4.6 s and paged through, across 10,000 groups, in 3.8–5.0 s. A catch-up that found 119,000 changes in
50,000 groups took 1.8 s. A was stopped after about five minutes on a smaller one, of 20,000 changes: it seeks every
group again for every page.

## Why B

Two copies of A would take a third of a six-core budget and write 470 MB/s. B takes an eighth of the CPU and
writes a thirtieth of the bytes. Keys that start with a hash land everywhere in the tree, so every compaction
rewrites old history, and the held rows' reads suffer from sharing it.

## Wrong guesses and failures

- The trade-off was expected to be cheap writes against cheap reads. A lost the reads too: a range scan cannot
  use the tree's filters, so finding nothing costs a seek in every level.
- The "last touched" table works for one group, but among a hundred groups one nearly always shares a slot with a
  change, and the whole read goes to the disk.
- An index by block does not give primary key order inside a transaction, which paging needs. So each segment is
  kept sorted, and a part that breaks the order starts a new one. That would make 400 files of a million-row
  transaction, so parts are first gathered to 16 MiB.
- Two nodes copying shards from each other never finished: each exported the segments that it had just imported.
  Only seed 628 of the model test showed it, after the default 24 had passed. An export now ends at the files
  that existed when it began.
- That seed failed one run in twelve. Tokio's `watch` wakes its waiters in a random order; the store now waits on
  `Notify`, and a test checks that a seed repeats itself.

## What it costs

Each change that a catch-up finds costs a block read, 12–15 µs here. A group is looked up in every segment of its
range, about six a minute at this rate, and segments beyond the filters' memory cost a page read each. Catch-ups
over hours were not measured. A dropped arrangement's changes stay until their segments age out, unless every live
arrangement is younger than the segment.
