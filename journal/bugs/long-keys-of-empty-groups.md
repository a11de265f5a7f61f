# The keys of empty groups had no bound

## How it showed

One user who asked for subsets by ids of 200 KB that did not exist grew a node without limit, and a restart loaded it all again (`store/keys-of-empty-groups-are-unbounded`).

## Cause

The store keeps each resident group's key in memory and on disk, but it counted only rows as bytes, and every group as one.

## Fix

A key of 128 bytes or more counts towards the resident bytes, and towards the bytes that a user has had filled. Its group also counts as one more group for each 128 bytes, which bounds the memory of all keys
even if the bound on bytes is large.

## Cost

Fewer groups stay resident if their keys are long.

## Tests

`the_long_keys_of_empty_groups_count_towards_both_bounds` in `crates/store/tests/store/many_groups.rs`.

## Second reading

Only read: every path that adds, changes or releases a group counts its key in the same way. Nothing was found.
