# The store's directory was not synced when it was made

## How it showed

An imitated power cut soon after a node's first start lost the whole directory, and clients refetched. It has no script.

## Cause

The store synced its own directory, but not the parent that had gained it. Nor did it sync its own again after the LSM tree had made `rows/` in it.

## Fix

It syncs every ancestor when it makes the directory, and the directory itself after each opening of the tree.

## Cost

A few more syncs at the start.

## Tests

`every_directory_that_gains_an_entry_is_synced` in `crates/store/src/disk/directory.rs`.

## Second reading

The test fails if either of the two syncs is taken out. Nothing broke.
