# A client that polls without `live` was sent net changes long after its first sync

A second model's reading of [the fix for slow first syncs](slow-first-sync-lapses-for-ever.md) found this. Its script is `poller-is-sent-net-changes-long-after-its-first-sync`. That fix caused it, and it was never released.

## How it showed

A program made a first sync of several pages, and then polled without `live`. It had been up to date three times when it paused for longer than its token. A row changed three times meanwhile. It was sent one update, with only the last `txid`, and no refetch. Its rows were right, but a client that reconnects is promised each change or a refetch. With a first sync of one page it refetched.

## Cause

A handle said that its first sync was under way until its stream was first live.

## Fix

The handle that comes with the first `up-to-date` says that the first sync is ending. It can still leap in a long poll or as it joins a channel, since a client may fetch pages well before it has read those in front of them. Any other request ends the first sync.

## Cost

A client refetches if its last response of a first sync outlasts its token, a row changes twice meanwhile, and its next request is not live.

## Test

`a_first_sync_is_over_once_its_client_has_been_up_to_date`, in [`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs).
