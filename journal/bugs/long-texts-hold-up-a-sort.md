# Long texts that differ only in accents or case held up a node that sorted them

## How it showed

It was found by timing comparisons, after [an earlier fix](costly-constants-in-a-collation.md), and has no script. In a libc collation, one comparison of two such texts took about 0.1 s a megabyte.

## Cause

A sort compares each text many times, and each comparison read both texts to their ends at every level. The engine sorted all of a transaction's rows in one turn, and did not count that work. A text could be of any length.

## Fix

- **A text of over 256 bytes is read once.** It gets a sort key when a comparison first needs one, and keys are compared as bytes (`long_text.rs` in `sv-model`). The first 64 bytes of a key are made apart, and decide most comparisons.
  ICU makes its own keys. For glibc, whose keys disagree with its comparisons, the engine makes them from the locale's tables. The store's sorts gain by this too.
- **The engine does not sort such rows in one turn.** Each window takes them one by one, is charged for making their keys, and can pause after any. A key is made before its row enters a margin, since that cannot pause.
- **One key takes bounded time.** The engine does not compare a text of over 1 MiB. The store places the row, and only a shape that needs it fails. With a glibc whose tables the engine cannot read there are no keys, and the limit is 32 KiB.

## Cost

Windows and subsets that are ordered by such long texts get a 400, unless their collation orders by bytes. Filters are as they were.
A text of over 256 bytes counts as nine times its size in the caches of sort keys and of windows. Each window that a changed row with such a text is routed to looks at it, even if it is far beyond the fence.

A window is read again for each change to a row that it admits and that is over the limit. One that merges several streams may fail for such a row although it lies beyond its end.

## What was not done

Texts of up to 256 bytes are still compared by the library. A transaction's were sorted in one turn, [which has since been fixed](short-texts-hold-up-a-node.md).
With a glibc that has no keys, a sort in the store still reads a long text for each comparison, and so does a margin in the engine (`known_issue_…` in `long_texts.rs`).
A store also reads a text of over 1 MiB for each comparison, since its key would take too much memory.

## Tests

`long_texts.rs` in the engine's tests counts the texts that are read in each turn, and checks windows among short and long texts.
In `sv-query`, `collations.rs` checks that keys and comparisons agree in each kind of collation, and `costly_orders.rs` checks glibc's keys against Postgres, and the limit.

## Second reading

We compared keys with comparisons for millions of pairs around 256 bytes, in 29 collations, with marks, contractions and ignorable characters. Those of glibc and ICU4X always agreed. These things broke, and have been mended:

- **ICU's keys disagreed with its comparisons,** and so with Postgres, on marks that are out of their usual order. That takes the strength `identic`, or a collation that normalizes, such as `vi`. Those now have no keys.
- **ICU never finished the key of `и` with three such marks,** in Thai. That collation is sorted by keys at any length, so one short row could stop a node, even before this fix. ICU is now given the text in NFD.
- **Builds disagreed on where a text of over 1 MiB goes,** since it had a reserved key. By reading, a read that took pages from two builds could skip rows. The store now gives it its true place, as earlier builds do.
- **One such row ended every window that admitted it,** however far beyond the window it lay. Now the window is read again, and stops before the row.

The tests are the last four in `long_texts.rs`, and `so_are_those_on_which_icus_keys_disagree_with_its_comparisons`. No cluster of two builds was run, and a large transaction of short texts was not timed.

## Third reading

Nothing in those mends broke. Windows of 1 to 90 rows stayed exact through 7,200 random transactions with texts over the limit, of which about 600 left one just beyond the fence. By reading, a window that stops before such a row has its limit, so it does not read again.
The merge on another thread was only read.

The limit of 32 KiB refuses sort columns that used to work, in 28 of the locales that ICU 72 lists. They include `el`, `fa`, `he`, `hi` and `vi`, but not the root or `en`.
Two builds also [disagreed on a text with many runs](costly-constants-in-a-collation.md#two-builds), which was an older bug and has been fixed.

## Without sort keys

A window was charged for comparing a long text as if it had a key, also in a collation that has none, such as `el` or `vi`. So it applied a whole transaction in one turn. It is now charged for reading the text at each comparison, and pauses after each row. In `without_sort_keys_a_turn_places_only_about_one_long_text`, the most texts that one turn read fell from 4,713 to 22.

The total work is the same, so such a window is still late itself. One row can still take a turn of some twenty comparisons of 32 KiB. The store's sorts are as they were.

A second reading of this part found no fault. It changes what a comparison is charged, and not its result.
