# A long resume by POST starts again at each token

A model's review of the serve nodes at `ccd6d130` found this. Its script is [`serving/long-resume-by-post-starts-again-at-each-token`](../../tests/known-issues/serving/long-resume-by-post-starts-again-at-each-token.mjs).

## How it showed

Our client, with `transport: "sse"`, came back to a search whose history took 12 s to read. With one long token it resumed. With tokens of 4 s it was still `behind` after 36 s.

## Cause

Over POST, a client renews its token by opening another channel at its last checkpoint. A channel gives no checkpoint while a member catches up over pages that have no events for it. So each channel begins at the same place.

Open.
