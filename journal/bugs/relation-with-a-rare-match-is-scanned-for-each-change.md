# A relation with a rare match was scanned for each change

## How it showed

A model's review of the related rows found it at `e2cbe868`. Its script is `related/relation-with-a-rare-match-is-scanned-for-each-change`.

A list had each channel's latest pinned message, among 100,000. After 100 other messages a second for 10 s, the next pinned one was over a minute late.

## Cause

For any change to a group with a limit, a follower found the first rows twice, from the start of the order. That tests every row up to the last match.

## Fix

A party now keeps the primary keys of [a large group's first rows](../../crates/engine/src/related/first_rows.rs), and merges each transaction's rows into them. It walks the order only if too few are left, and then from where it had stopped.

It also keeps up to 16 rows that newer ones have pushed out, and whether there are no more. Otherwise "the latest running job" would scan all the finished ones whenever a job ended.

These keys depend on a follower's history. So parties that merge keep only those that they agree on, and a group without them is looked up as before.

## Cost

The keys share a bound with [the index of dependent rows](each-change-of-permission-looks-up-every-related-row.md#cost). Each change copies its group's keys, of which there are at most 16 more than the limit.

## Test

In the engine's `related_work.rs`: `a_group_with_a_rare_match_is_not_scanned_for_a_row_that_does_not_match` and `a_group_with_a_rare_match_is_not_scanned_for_a_row_that_matches_for_a_while`.
With 5,000 rows, a change took 30,000 to 60,000 units of work. It now takes under 600.

## Second reading

The first rows held in [random runs against Postgres](each-change-of-permission-looks-up-every-related-row.md#second-reading). Collations other than `C`, and keys such as 1.0 and 1.00, were only read.
