# A change of over 512 MiB was refused for a day

## How it showed

In a cluster, a huge row was inserted and deleted again. The table's clients got a 503 until `--retention` had passed
(`source/oversized-change-is-refused-for-a-day`).

## Cause

The store node's page did not fit in a frame. The call failed as if the node were unreachable, so the serve node tried again for ever.

## Fix

The node answers that it lacks the history, so the client refetches. That holds for any read of changes, and for the rows of a move or a resume.
A first sync that includes the row still gets a 503, since a refetch would not help it.

## Cost

Those clients refetch. The protocol is unchanged.

## Tests

`a_change_that_is_too_large_for_a_frame_makes_its_readers_refetch` in `crates/cluster/tests/cluster/network.rs`.

## Second reading

It survived a reading for a loop of 409s: the rows of a subquery give a 503 and not a refetch. The documents have no new exception, since a first sync already got a 503.
That stays a 503, because a 400 would end Electric's client for good over a row that may be deleted a moment later. `known_issue_a_first_sync_cannot_read_a_row_that_is_too_large_for_a_frame` shows it.
