# One user's aggregates froze the node

## How it showed

A model's search for crashes found it at `e2cbe868`. Its script is `crashes/one-users-aggregates-freeze-the-node`.

A user followed 100 counts with costly `FILTER` clauses. An update of 5,000 of their rows made another user's change take 5.9 s.

## Cause

A response evaluates an aggregate's expressions on the runtime's threads. It gave way after 4,096 changes, however costly each was, and never in short transactions.

## Fix

A response counts the steps of its expressions, and gives way after 262,144. That ends a run early, and applies to single changes too. A relay leaves such a transaction to its clients' own responses.

## Cost

Runs of costly expressions are shorter, so their clients give way more often.

## Test

`a_client_with_costly_expressions_gives_way_by_their_steps_in_long_transactions_and_in_short_ones` in `crates/http/src/stream/runs.rs`.

## Second reading

A second model read the change, and found no new fault in it.
