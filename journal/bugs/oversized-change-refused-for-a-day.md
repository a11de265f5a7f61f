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

## Many first syncs of one huge row

A reader found that each held its own copies of the row. A page was charged for at most `--page-bytes` however large its one row was, a socket could keep the row's whole message, and nothing bounded the sum of the replies between nodes.

A page's size is known only once it has been read, and to wait for memory then is to wait while holding it. So a page that does not fit is dropped, and read again once its size has been reserved (`Room` in `sv-ports`). Three places do that:

- A store node, for replies with rows of over 4 MiB, until they have been written. That also bounds what its callers are receiving. A bound at the caller could deadlock, since calls that wait would use up their connection's window.
- A serve node, for such rows of first syncs, until the engine has filtered them.
- The HTTP layer, for rows that are larger than a page. Their message is sent in small pieces, and is dropped like any slow client's page. It is encoded again when the client wants more.

None of these queues holds up a page of ordinary rows. With 60 first syncs of a row of 60 MB, the store's peak fell from 3.9 to 1.0 GB and the serve node's from 4.0 to 0.65 GB.
They took 71 s and not 52, but that was a debug build against a release build, at a load average of 110.

**Cost.** Such a row is copied once more, and may be read two or three times. First syncs of it take turns, and get a 503 after 5 s. A store node can take 256 MiB for each priority, and a serve node that much and `--first-sync-bytes` again.
Each counts a row once, although it has a copy or two while it is encoded or decoded.

**Parts that wait.** While one store node was slow, a serve node held the parts that others had sent for up to 128 reads. A read of several parts now takes a *seat* when the first large one comes (`sharded.rs`), or else drops it, waits, and asks again.
One seat covers all of a read's parts, so no read waits for one while it has one. The cost is that eight reads which wait for a slow node hold up other reads of that priority which have such rows and several shards.
The test is `few_reads_keep_a_huge_part_while_other_nodes_are_slow_and_all_are_answered`.

**Tests.** `first_syncs_of_a_huge_row_keep_to_their_memory_and_still_get_all_of_it` in `slow_readers.rs`, `a_huge_reply_waits_until_another_has_been_sent_and_a_small_one_does_not` in `network.rs`, and those in `room.rs` and in the serve role's `reads.rs`.

## Many readers of one huge change

A change is encoded once, but was then copied whole into each client's response or frame, and compressed whole. A client's text now refers to the middle of a change of over 256 KiB, which is written and compressed 64 KiB at a time (`text.rs` in `sv-http`).
On a WebSocket such a frame is a fragmented message. The tests are `a_huge_change_is_not_copied_for_each_client` in `slow_readers.rs`, and `long_changes_arrive_whole_by_every_transport` in `channels.rs`.

## Reading of the bounds

By reading, no read waits for room while it holds some. Cursors and a seek's edges are copies, a window's pages give their room back when the engine takes them, and a read that is made again only asks for more if its page has grown. No format between nodes changed.
Fragmented changes arrived whole in Node's own WebSocket and in `ws`, with compression and while it pinged. No browser or proxy was tried with one.

A second reader found no deadlock or starvation in the seats. A read that has one waits only for store nodes, which never wait for a serve node's seat, since a call is dropped before its part waits. Seats are given in order, and a hedge that loses
passes its place to the read's other parts. A read that waits for a seat does keep its turn at the serve node. So 128 first syncs of huge rows, behind eight that wait for a slow node, hold up ordinary first syncs too.

## Pages that are dropped

A dropped page forgot what its fill had read from Postgres, and the second read found the groups resident, so a metered user was not charged. A store node's reply and a read of several parts now add that to the page that they return.
A serve node charges it at once, so it counts even if the wait for room ends with a 503. The tests are `a_part_that_is_dropped_is_charged_for` in `huge_rows.rs`, and those of the rooms in `network.rs` and `reads.rs`.

Still open: a read that is given up after a store node has answered it, or a part of it, returns no page to carry the charge (`known_issue_…` in `huge_rows.rs`). The store would have to keep each bill until the serve node confirms it, which is a new call. That was not tried. It has [since been fixed](given-up-read-is-charged-to-nobody.md) in another way.

A reader saw the two tests in the cluster's crate fail without the fix. By reading, nothing is charged twice, and no format changed: `filled_bytes` is still what was filled for that call. An older store node only leaves a dropped page out of it.
A read that ends with an error after it has dropped a page loses the charge in the same way as one that is given up.
