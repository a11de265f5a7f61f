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
