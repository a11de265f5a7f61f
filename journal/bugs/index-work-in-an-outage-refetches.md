# Rebuilding a key's index during an outage makes its table's clients refetch

A second model's reading of [the doubt about a replaced index](undone-catalog-edit-leaves-wrong-rows.md#an-index-that-is-replaced-during-an-outage) measured this. Its script is `index-work-in-an-outage-refetches`. Open.

## How it shows

With the engine stopped, `REINDEX TABLE CONCURRENTLY` makes every shape that reads the table refetch. So does making a `varchar` in its primary key longer, which should spare the shapes that do not return that column. Neither did at `e2cbe868`. Shapes that do not read the table go on, also with `--poll-catalog`.

## Cause

Both give the key a new index, and a new leader cannot see whether the old one had been switched off for a load.

## Why it stays

The only cure that we know is to take the doubt back, and wrong rows are worse than a refetch.

## Test

`known_issue_a_key_that_is_rebuilt_concurrently_during_an_outage_costs_no_refetch` in `undone_edits.rs` of `postgres`.
