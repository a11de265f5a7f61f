# A returning user's new stream of subsets was told to refetch

A second model's reading of [the fix for returning members](returning-member-is-sent-what-was-deleted-meanwhile.md) found this. Its script is `returning-users-first-subset-refetches`. No release had it.

## How it showed

Electric's client opened a new on-demand stream after its last token had expired. It got its first subset, and then a 409 for `access_lapsed`.

## Cause

That client names its last stream's offer as `expired_handle`. The new handle took that offer's signature, as it must if the offer is its own stream's, and with it the expiry of the old token.

## Fix

An expired handle lends its signature only if there has been no lapse since. That was already the rule for choosing the start, and it costs nothing.

## Test

`a_new_stream_of_subsets_inherits_no_lapse`, in [`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs).
