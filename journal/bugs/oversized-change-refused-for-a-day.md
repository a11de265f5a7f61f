# A change of over 512 MiB was refused for a day

## How it showed

In a cluster, a huge row was inserted and deleted again. The table's clients got a 503 until `--retention` had passed
(`source/oversized-change-is-refused-for-a-day`).

## Cause

The store node's page did not fit in a frame. The call failed as if the node were unreachable, so the serve node tried again for ever.

## Fix

The node answers that it lacks the history, so the client refetches. That holds for any read of changes, and for the rows of a move or a resume.
A refetch would not help a first sync, so its reply, and that of a fill, may now have up to 1.5 GiB. That is more than Postgres can send as one row.

## Cost

Those clients refetch. Nodes hold several copies of such a row while they pass it on. An earlier build refuses the larger reply, so its first syncs get a 503 as before.

## Tests

`a_change_that_is_too_large_for_a_frame_makes_its_readers_refetch` and `a_first_sync_reads_a_row_of_over_512_mib` in `crates/cluster/tests/cluster/network.rs`.

## Second reading

It survived a reading for a loop of 409s: the rows of a subquery give a 503 and not a refetch.

## Third reading

Only read. Requests are still limited to 512 MiB, and only a node that has the peers' secret can send a larger reply. Nothing bounds the sum of the replies that a node is receiving,
so many first syncs of one huge row each hold copies of it. That was already so, for rows a third of the size.

The serve node's `--first-sync-bytes` does not bound it either, since a page is charged for at most `--page-bytes` however large its one row is. No fix has been tried.
Expected to fail: `known_issue_first_syncs_of_a_huge_row_outgrow_their_memory` in `crates/sharedview/tests/protocol/attacks/slow_readers.rs`. It shows that half, and the replies between nodes have no test.
