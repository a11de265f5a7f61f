# An often updated related row held up the node

## How it showed

A model's test of the core found it at `e2cbe868`. Its script is `core/often-updated-related-row-holds-up-the-node`.

One related row was updated 80,000 times while a client was away. The resume had not ended after 60 s, and a bystander was up to 9.6 s late.

## Cause

Finding the row at a position visited all its versions, and charged nothing to the turn.

## Fix

It uses [the index of lifetimes](resume-over-a-renewed-permission-freezes-the-node.md), with the same cost and the same limit. The versions that it passes are charged.

## Tests

`a_position_finds_its_own_version_among_few_others` in `views/supports.rs` counts the versions that are visited. `a_related_row_is_updated` in `busy_rows.rs` counts a resume's work. That one passed before the fix too, since the visits were not counted then.

## Second reading

A second model read the change, and found no new fault in it.
