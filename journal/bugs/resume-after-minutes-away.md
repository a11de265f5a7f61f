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

There is none yet. Left to try: let a read of changes name the columns that it needs, which changes the call between nodes, and give a lone client that is far behind larger pages.
A refetch would be quicker for a small window, but the promise allows one only where the changes outweigh the rows.

## Tests

Only the campaign shows the delay. [The runs](../results/faults/896fb5a.txt) are kept. Two tests in the engine's `long_absences.rs` count its causes, and are expected to fail:

- A client that selects two narrow columns needs 9 pages for 1,000 rows of 9 KB, and 1 for narrow rows.
- A window of the five newest rows takes 70 turns for 16,000 edits, and 11 for 1,000. Edits that stay beyond the window are cheap: 64,000 of those took 11 turns.
