# A long resume by POST starts again at each token

A model's review of the serve nodes at `ccd6d130` found this. Its script is `serving/long-resume-by-post-starts-again-at-each-token`.

## How it showed

Our client, with `transport: "sse"`, came back to a search whose history took 12 s to read. With one long token it resumed. With tokens of 4 s it was still `behind` after 36 s.

## Cause

Over POST, a client renews its token by opening another channel at its last checkpoint. A channel gives no checkpoint while a member catches up over pages that have no events for it. So each channel begins at the same place.

## Fix

Before a channel ends a shape whose token has expired, it gives one last checkpoint, if the client would otherwise lose a part of a catch-up or [of a transaction](large-commit-outlasts-every-token.md). That checkpoint is no later than what the channel had reached while the token was good. A heartbeat is now a checkpoint too, if the members that are catching up have advanced.

## Cost

The 401 waits for that checkpoint, until no changes have been sent for 10 s. The shape cannot be renewed meanwhile.

## What is left

One page of a catch-up must fit within a token. A shape that was added with an offset keeps its progress only if the channel has no members. Our client catches such a shape up over HTTP.

## Test

`a_catch_up_by_post_keeps_its_progress_from_token_to_token`, in [`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs).

Its first form raced a clock: with a third of a core, one transaction of 2,000 rows outlasted a token, in three runs of three. The same rows now change in 200 transactions. That alone passed without the fix, at one transaction for each token, so a token now counts only if it passes three.

## Second reading

A second model stalled channels of three shapes, whose tokens ended at different times, over large and small commits. In 110 endings, by WebSocket and POST, no checkpoint was torn or went back, and none had a commit that began over 1.1 s after its shape's token ended.
