# Page sizes show a hidden column's length

A model noted this while it wrote the threat model. It has no script.

**It is [fixed for first syncs](#the-fix), and for most pages of changes. [Some signals are left](#what-is-left), and fixes exist for all but timing.**

## How it shows

A shape returns only `id`. The number of rows in each page of its first sync depends on the length of their other columns.

## Cause

A page holds whole rows until it is sent, so `--page-bytes` counts whole rows.

## What we tried

We built a version that counts only the columns which are sent. The test then passed. But with 5,000 rows that each had a hidden 100 KB, one page held them all, and the node's peak memory rose from 262 MB to 729 MB. Any user could do that, so it was not kept.

Copying the visible columns out of each row would bound the memory. Windows and pages of changes would need the same, and we did not build it. The user's budget and the response time would still show the length, since the engine must read the whole row.

## Test

`a_hidden_column_does_not_count_towards_a_page_of_a_first_sync`, in [`hidden_rows.rs`](../../crates/sharedview/tests/protocol/attacks/hidden_rows.rs).

## Proof that no fix closes the leak

**This holds for timing only.** It was cited for page sizes too, and a review of the known issues at `abec9e5b` pointed out that they have a fix.

This covers what a user can infer about hidden rows and columns, by any signal.

1. A filter can test any column, so in general something must read a row to learn that it is hidden. Postgres also decodes every change to a published table into one ordered stream, before anything knows who may see it.
2. Each takes time in proportion to the hidden data, which has no bound.
3. So enough hidden data delays a user's answer, or has it refused. To hide that, every answer would have to take as long as the worst one, which breaks the promise of 2 s.

A model checked this as a sceptic at `4bf6f264`. **The proof is about the leak, and not about each signal.** The sizes of pages could be made independent of hidden data, by copying the visible columns out of each row, and by reading on until those fill a page. The budget would have to count the same bytes. That would replace a precise signal with the noisy one of timing.

## The fix

[`Plan::sent_row` and `Plan::sent_bytes`](../../crates/query/src/sent_rows.rs) say what a page holds of a row, and what that counts for. The engine's pages of rows and of windows use them, and so do a lens's. Each copies the sent columns as it takes a row, so the whole row is freed with the store's page. The HTTP layer used to make the same copy later, and no longer does.

- A copy counts 64 bytes more than its texts. Otherwise a page of 1 MiB would hold 200,000 short ids, and take ten times its size.
- A lens has no clock, so one of its pages could have read gigabytes of hidden text. After 256 pages' worth it gives the query to the engine, which ends a page that is late.
- The choice between catching up and refetching weighs changes against rows. Both now count sent bytes.
- The store already left a query's unused columns out of a page of changes as it filled it. The row cache did not, and now does. `a_column_that_was_not_asked_for_takes_no_room_in_a_page_of_changes` in [`fills.rs`](../../crates/rows/tests/rows/fills.rs) tests that.

**Cost.** A shape that returns all columns does the same work as before. For any other, a first sync's copy has moved to the worker's thread, each row's cells are walked once more, and a cached change is copied once more. Its pages are fewer and have more rows. We did not time this.

## What is left

| signal | a fix, not built |
|---|---|
| A page of missed changes is cut by the store, so it counts hidden rows in the user's groups, and hidden columns that the shape's filter tests. The store also ends one once it has scanned many megabytes of whole rows. `known_issue_a_hidden_column_that_the_filter_tests_counts_towards_a_page_of_changes` shows the column's length, as 13 pages in place of one. | Have the feed gather pages until the sent bytes fill one. A cohort shares its pages, so each member would need a buffer of its own. |
| A page of a first sync that is late ends where the store's page did. | End it at its last sent row, which leaves only timing. |
| A window of over 64 MiB is refused, and that counts whole rows. | Keep only the used columns in a margin. Margins share rows among plans, so that costs memory. |
| `source_bytes_per_user` counts all that Postgres sends, so a 429 gives a rough total. | Charge each key a price from the table's statistics. We did not count only visible bytes: hidden rows would then be free, and the budget exists to stop a user from having Postgres read those without end. A price from statistics has that flaw for keys that are far above the average. |
| Timing | None, as the proof shows. |
