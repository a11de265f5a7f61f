# Long texts that differ only in accents or case held up a node that sorted them

## How it showed

It was found by timing comparisons, after [an earlier fix](costly-constants-in-a-collation.md), and has no script. In a libc collation, one comparison of two such texts took about 0.1 s a megabyte.

## Cause

A sort compares each text many times, and each comparison read both texts to their ends at every level. The engine sorted all of a transaction's rows in one turn, and did not count that work. A text could be of any length.

## Fix

- **A text of over 256 bytes is read once.** It gets a sort key when a comparison first needs one, and keys are compared as bytes (`long_text.rs` in `sv-model`). The first 64 bytes of a key are made apart, and decide most comparisons.
  ICU makes its own keys. For glibc, whose keys disagree with its comparisons, the engine makes them from the locale's tables. The store's sorts gain by this too.
- **The engine does not sort such rows in one turn.** Each window takes them one by one, is charged for making their keys, and can pause after any. A key is made before its row enters a margin, since that cannot pause.
- **One key takes bounded time.** `ORDER BY` refuses a text of over 1 MiB, in the way that it refuses a long run of symbols. Only shapes whose filter admits the row fail. With a glibc whose tables the engine cannot read there are no keys, and the limit is 32 KiB.

## Cost

Windows and subsets that are ordered by such long texts get a 400, unless their collation orders by bytes. Filters are as they were.
A text of over 256 bytes counts as nine times its size in the caches of sort keys and of windows. Each window that a changed row with such a text is routed to looks at it, even if it is far beyond the fence.

An earlier store node gives a text that is over the limit its true place, where a newer serve node expects a reserved key. Do not sort by such texts while the builds are mixed.

## What was not done

Texts of up to 256 bytes are still compared by the library, and a transaction's are sorted in one turn. That was not timed for a large transaction of texts that differ only in case. Nor was the fix timed on a real node.
With a glibc that has no keys, a sort in the store still reads a long text for each comparison, and so does a margin in the engine (`known_issue_…` in `long_texts.rs`).

## Tests

`long_texts.rs` in the engine's tests counts the texts that are read in each turn, and checks windows among short and long texts.
In `sv-query`, `collations.rs` checks that keys and comparisons agree in each kind of collation, and `costly_orders.rs` checks glibc's keys against Postgres, and the limit.
