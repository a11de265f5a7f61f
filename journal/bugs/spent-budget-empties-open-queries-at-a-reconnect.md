# A spent budget emptied open queries at a reconnect

A model's test of channels at `e2cbe868` found this. Its script is `channels/spent-budget-empties-open-queries-at-a-reconnect`.

## How it showed

One large search spent a user's `source_bytes_per_user`. After a cut connection, a query that had been open for a minute got 429s and lost its rows.

## Cause

`Admission::meter` asked for budget at every resume, unless the user had requested that query in the last minute.

## Fix

A spent budget does not stop a resume if the query's subscription is live on the node, since no row is then read.

## Limits

A node drops a subscription about a minute after its last client. A resume after that waits for the budget, even if the store has all its rows, since only the read would show that. It has an expected failure in [`channels.rs`](../../crates/sharedview/tests/protocol/attacks/channels.rs), where a restart stands for the minute.

## Test

`crates/sharedview/tests/protocol/attacks/channels.rs`: `a_spent_budget_stops_only_a_resume_that_needs_rows_to_be_read`.
