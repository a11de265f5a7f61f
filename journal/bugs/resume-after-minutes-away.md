# A client that was away for minutes takes over 2 s to catch up (open)

## How it showed

Seed 620108 with `--power-cuts` had four `Late` deliveries, which seemed to be a stall of 34 to 77 s after the serve nodes had lost power. Seed 9101 still has three, now that [its steady clients are in time](popular-query-is-served-last.md).

## Cause

It is no stall, and has nothing to do with the power cut. Before each episode the campaign adds clients that sync, and then stay away for up to 160 s. Their absence is excused, and the 2 s count from their return.
The three violations that seed 620108 prints came 160 s and about 2 s after the first and the second episode had begun. They are of the two queries of `articles` that such clients have.

A resume takes time in proportion to the history that it has missed:

- **Wide rows.** The store sends both whole rows of each change, although the client may select three narrow columns. One update of all the articles fills a page, and a burst of twelve took 2.5 s to read on four busy cores.
- **Windows.** A window is worked out for each transaction that it has missed. In seed 9101 one that had missed 85 s needed 0.8 s of a busy engine, and had it after 4.7 s. In seed 9102 one that had missed 160 s needed 3 s, and was current after 22 s. Its plan has the smallest share, since it has few subscriptions.

## Fix

A window no longer reads [all the rows of the moves that it has missed](rough-mix.md#fix). Both causes above remain.

**Tried for wide rows: larger pages.** A client of three narrow columns missed 6,000 updates of rows of 9 KB. The engine was a release build in one process, on two cores, with refetches switched off.

| `--page-bytes` | resumes | each took |
|---|--:|--:|
| 1 MiB, the default | 6 | 0.19 to 0.24 s |
| 4 MiB, the most that a cohort has now | 3 | 0.17 to 0.20 s |
| 16 MiB | 3 | 0.13 to 0.14 s |
| 256 MiB, which holds it all | 3 | 0.13 to 0.15 s |

So most of the time goes on the bytes and not on the pages, and we left the pages as they are. A cluster was not measured.
We did not build a read that names its columns. The store would still read both whole rows from its history, and the call between nodes would change.
The rule for a refetch also weighs the rows of the events. With narrowed rows, a client that now refetches would have to wait for all that history instead.

**Windows have no fix that keeps the stream as it is.** No transaction is merged or skipped, and the window of the test below is owed 31,996 events for its 16,000 edits. Its work is already in proportion to those.
In the same runs such a window took 0.09 to 0.14 s for 5.7 MB of messages, and a plain shape of the same rows 0.03 to 0.06 s for 3 MB. So the long delays need a busy node.
A refetch would be quicker, but the promise allows one only where the changes outweigh the rows by `--resume-bytes`. An operator can lower that. A larger share for catch-up was not tried, since live delivery would pay for it.

## Tests

Only the campaign shows the delay. [The runs](../results/faults/896fb5a.txt) are kept. Two tests in the engine's `long_absences.rs` count its causes. The first [has since been fixed](../unused-columns.md), and the second is expected to fail:

- A client that selects two narrow columns needed 9 pages for 1,000 rows of 9 KB, and 1 for narrow rows.
- A window of the five newest rows takes 70 turns for 16,000 edits, and 11 for 1,000. Edits that stay beyond the window are cheap: 64,000 of those took 11 turns.
