# TanStack DB's progressive mode failed with a duplicate key

## How it showed

During a first sync, two overlapping subsets were read on either side of an update, and the second query failed for good. Script: `operations/tanstack-progressive-fails-with-a-duplicate-key`.

## Cause

With `log=full` each subset was read at the newest position. TanStack DB inserts a subset's rows as they come, and refuses a key that it has with other values.

## Fix

A subset is read at the client's offset, which during a first sync is one position.

**What is left.** A subset that is sent before the first page has arrived has `offset=-1` and no handle, and one that needs a new arrangement cannot be read before that begins. The first has no cure on the server: the stream's own
`offset=-1` is in flight meanwhile and is not paused, so no 409 can make the two agree on a position, and the request is the same as that of a client that never starts a stream and must be answered. The query fails with an error, and shows no wrong row.

## Cost

`fetchSnapshot` gives the rows at the stream's offset, and not the newest.

## Tests

`during_a_first_sync_it_is_read_where_that_is`, in `protocol/subsets.rs`.

## Second reading

Both cases that are left were reproduced on the wire, and are still open. They are `known_issue_subsets_before_the_first_page_disagree` and
`known_issue_a_subset_that_needs_a_new_arrangement_disagrees_with_the_first_sync`, in `protocol/provisional.rs`.
