# The store's directories were not synced when they were made

## How it showed

An imitated power cut soon after a node's first start lost the whole directory, and clients refetched. It has no script.

After a first fix, [the campaign's power cuts](../../tools/testing/faults/README.md) still made every store start empty, with no warning. Their clients noticed nothing, because the saved log still had the whole round. With a shorter log they would have refetched.

## Cause

The store synced its own directory, but not the parent that had gained it. Nor did it sync its own again after the LSM tree had made `rows/` in it.

The tree in turn does not sync `rows/keyspaces` after it has made a keyspace's directory there. Without that directory it opens as a new tree, which has no saved record.

## Fix

The store syncs every ancestor when it makes its directory. After each opening of the tree it syncs `rows/keyspaces`, and then its own directory.

## Cost

A few more syncs at the start.

## Tests

`every_directory_that_gains_an_entry_is_synced` in `crates/store/src/disk/directory.rs`. `tools/testing/faults/tests/power_cuts.rs` fails if a store starts empty after a cut.

## Second reading

The unit test fails if either of the first fix's syncs is taken out. It could not know of the directories that the tree makes, which the power cuts found.
