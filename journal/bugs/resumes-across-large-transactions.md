# A resume across large transactions is late

## How it showed

Thirty clients behind an `EXISTS` guard took 18 s to resume across an insert and a delete of 300,000 rows that match nobody (`late/resumes-across-large-transactions`).

## Cause

Each flip of the guard reads the whole table at an old position, and the store sorted all the later changes on disk again for each of those positions. Each cohort also reads all 600,000 changes.

## Fix

**It is only partly fixed.** One undo on disk [now serves every later position](resumed-windows-lose-ground.md).

A page that filled inside a large transaction used to end before it, even if it had nothing else. So the first 4 MB of each such transaction were read twice. It now ends inside the transaction. The store also yields a block's changes
as one run, and clients that are far behind no longer take turns.

On three or four cores of a busy machine, the scans took 3.9 and 4.2 s before those changes, and 2.4 and 2.5 s after. The guards took 6.4 and 7.4 s before, and 4.7 and 6.5 s after. The promise is 2 s.

What is left for the scans is reading and testing the 600,000 changes, at about 1.5 µs each, two or three times over. For the guards, a trace gave:

- 1.4 s to sort those changes into an undo, in order to read the table as it was when the guard opened;
- 0.6 s for each page to pass over the 300,000 rows in that undo that did not exist yet;
- about 0.5 s for each page to decide and send its share of 480,000 events, which the clients must be given anyway.

Two ideas were weighed and not tried. An undo could leave out changes that cancel, but that helps only if a bulk insert is deleted again. A refetch would be quick here, but these clients were away for less than `--resume-grace`,
within which we promise that they are sent what they missed.

## Cost

None beyond that fix's.

## Tests

`old_positions.rs` in the store's tests, and `the_first_page_of_a_large_transaction_is_not_thrown_away_if_nothing_came_before_it` in the engine's.
Expected to fail: [`late/resumes-across-large-transactions`](../../tests/known-issues/late/resumes-across-large-transactions.mjs).
