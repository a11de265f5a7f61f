# A first sync of busy rows may never end if its pages outlast its tokens

A second model's reading of [the fix for returning members](returning-member-is-sent-what-was-deleted-meanwhile.md) found this. Its script is `slow-first-sync-lapses-for-ever`. That fix caused it.

## How it showed

Electric's client took 12 s over each page, with tokens of 5 s that were issued on demand. One row changed twice a second. The first sync began again five times, for `access_lapsed`, and did not end. It ends if the rows are quiet, and on `e2cbe868`.

## Cause

The client gets its next token only when it has read the page. If that is over 5 s after the last one expired, the engine cannot tell it from a user who was shut out meanwhile. Only shapes that use a claim other than `sub` are affected.

## Fix

A page has no changes, so it is sent whatever the lapse, which stays in its handle. If the changes that follow would then show a version that existed only within the lapse, the stream *leaps*. It is sent the net change of each row, as one transaction at a position after the lapse, and its new handle cannot go back. That holds over HTTP and for a shape that joins a channel, from a first sync of several pages until the request that follows its `up-to-date`.

| option | why it was not built |
|---|---|
| Forgive a lapse of up to `--page-timeout` | A removed user could keep a page's handle, and read that much on their return. |
| Leap in every stream | A leap names only the last transaction of each row, and a live client may be waiting for another. A refetch has a snapshot that names them all. |

## Cost

A leap takes up to 16 MiB of the node's memory. A client that awaits the `txid` of a write which it made during such a first sync may not see it.

## What is left

These still refetch, and so begin again if they are as slow the next time: an aggregate, a net change of over 16 MiB, and an event stream that meets the lapse as it opens. An aggregate was left out because its sums would be wrong if two of a row's changes in one transaction came in another order, which was not ruled out. `known_issue_a_slow_page_of_an_aggregate_counts_as_a_lapse` shows it.

## Test

`a_first_sync_whose_page_outlasts_its_token_is_sent_the_net_change`, in [`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs), for plain rows, a window and related rows.

## Second reading

A second model made over 400 leaps under random writes, each over HTTP and on a channel, with moves, windows and nested, limited relations, on two serve nodes and an edge. Each ended with the rows of a new first sync, also across a new index, a column that the shape lacks and an enum's new label. A column that the shape gained caused a refetch. It found that [a client which is never live was netted for ever](poller-is-sent-net-changes-long-after-its-first-sync.md), which is fixed.
