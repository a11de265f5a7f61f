# The store: directories, cached rows and filters

Three costs were known. A move asked Postgres about 817 groups a second, and most were empty. Every read of rows scanned the LSM tree and searched the history. A window whose filter matched little had all its rows sorted and sent.
The goal was one core for both copies of the store on the small reproducer of the rough mix. **It was missed.**

## Measurements

Kestrel with the log producer, two serve nodes and `--profile machine --mix dependencies,batches,filters,windows,channels --rows 1000000 --subscriptions 4000 --clients 12000 --seconds 20`. One run each, on 14 cores of a machine whose other cores were busy in the last two.
All were exact. The builds also differ in the engine, so **no change was measured by itself.**

| build | store, cores | of which the LSM tree's workers |
|---|--:|--:|
| before | 1.74 | |
| cached rows, a cheaper index of segments, no hedge of wide ordered reads | 1.53 | 8% |
| and directories, gathered batches, small reads on their own thread | 1.24 | 14% |

In the last run the producer fell 4.6 s behind its schedule, so its latencies say nothing, and one arrangement was scanned twice. The likely causes were changed afterwards, and the run was not repeated:

- The producer's scan took the writers' lock once for each project.
- Directories were asked of a shard's first *holder*, and that order changes when a hedge wins. They are now asked of its first owner.

**A wrong guess:** that compaction was the largest cost. That is so at full size. Here it is under 0.2 core, and it was left alone. The largest single costs are two hash tables that are probed for each group of each change, `ResidentGroups::get` (7%) and
`Postings::add` (6%), and switching threads (8%). Removing the second memory access from `Postings::add` gained nothing visible. Sorting a segment's postings, in place of following their lists, took `Postings::write` (3.7%) out of the profile's top.

## Directories

A snapshot is not a position. So a node collects the old and new keys of changes before it asks for the scan, and uses the scan only if that saw the last transaction which it did not collect. The same step serves a copy from a peer.
The scan goes through the statement that fills use, and so has their reader role, receipt and watermark. Its first version returned no keys, because fills drop the rows of keys that nobody asked for. Only the test on a real Postgres could show that.

A scan that skips through an index would bound its work by the keys, and not by the rows. It was not built: the bound is a `statement_timeout` of 30 s. Nobody has tried the scan on 300 million rows.

## Cached rows

A cache below the `Volume` would still have searched the history on every read. So the rows hang on the resident group, with its last 16 replaced rows, under the lock that the writer takes anyway.
A group is cached by a read at a position after its last change and its fill. The first benchmark read from before the fill, never hit the cache, and showed no gain.
Once it did, 1,000 rows of ten groups took 69 µs, against 496 µs with no cache (the median of `what_a_warm_read_of_a_thousand_rows_costs`, in a test build, with the disk in memory, on a busy machine).

## Filters

`Filter::of` keeps only the conjuncts that need no subquery and no collation library, so the store opens none. The decoder applies the same test, which also checks arguments, constants and depth.
An ordered page is filtered after it is made. If an eighth or less passes, and the groups are at most 256 times the page, they are scanned and only the matches are sorted. Those two numbers were not tuned.

## Not done

`not_ready` and folds, of [the agreement](seams.md). Compaction at full size: the next thing to try is to write rows back only every minute or so, and replay them from the history after a crash. A priority for the log over reads, and large transactions.
The one existing test that changed is the store's model, which now also runs with no row cache and with a tiny one.

## Second reading

A model that wrote none of it read the directories, the row cache, the filter and the merge, and found no wrong answer. It settled these by reading, and added no test.

| guess | why not |
|---|---|
| A row is inserted between `take_empty` and the group becoming resident. | The intake writes the history since that position over it. |
| A directory begins inside a large transaction, and misses its first parts. | The store applies a transaction only whole. |
| `DISTINCT` merges texts that are different keys, in a nondeterministic collation. | The planner makes no key of such a column. |
| Rows are cached that a change has overtaken. | They are taken only if the group has not changed since their position, under the lock that a change takes. |
