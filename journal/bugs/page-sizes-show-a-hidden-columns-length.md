# Page sizes show a hidden column's length

A model noted this while it wrote the threat model. It has no script.

**It is still open.**

## How it shows

A shape returns only `id`. The number of rows in each page of its first sync depends on the length of their other columns.

## Cause

A page holds whole rows until it is sent, so `--page-bytes` counts whole rows.

## What we tried

We built a version that counts only the columns which are sent. The test then passed. But with 5,000 rows that each had a hidden 100 KB, one page held them all, and the node's peak memory rose from 262 MB to 729 MB. Any user could do that, so it was not kept.

Copying the visible columns out of each row would bound the memory. Windows and pages of changes would need the same, and we did not build it. The user's budget and the response time would still show the length, since the engine must read the whole row.

## Test

`known_issue_a_hidden_column_counts_towards_a_page`, in [`hidden_rows.rs`](../../crates/sharedview/tests/protocol/attacks/hidden_rows.rs).

## Proof that no fix closes the leak

This covers what a user can infer about hidden rows and columns, by any signal.

1. A filter can test any column, so in general something must read a row to learn that it is hidden. Postgres also decodes every change to a published table into one ordered stream, before anything knows who may see it.
2. Each takes time in proportion to the hidden data, which has no bound.
3. So enough hidden data delays a user's answer, or has it refused. To hide that, every answer would have to take as long as the worst one, which breaks the promise of 2 s.

A model checked this as a sceptic at `4bf6f264`. **The proof is about the leak, and not about each signal.** The sizes of pages could be made independent of hidden data, by copying the visible columns out of each row, and by reading on until those fill a page. The budget would have to count the same bytes. That would replace a precise signal with the noisy one of timing, and it is not built.
