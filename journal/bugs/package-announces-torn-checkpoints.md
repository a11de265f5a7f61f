# The package announced checkpoints that some stream was not at

## How it showed

- `access/checkpoint-announced-before-sse-stream-has-it`: a stream with `liveSse` and a slow listener.
- `access/checkpoint-announced-while-a-shape-is-left-behind`: a 401 that is retried, a long listener, a new stream beside a stalled one, and two streams of one URL.
- `access/subset-stays-ahead-of-later-checkpoints`: a subset with a provisional offset.
- `access/aborted-stream-silences-checkpoints-for-ever` is the opposite fault: a stream that had ended was absent for good.

## Cause

The package took a member to be at a checkpoint once it had been sent it. It kept the other streams by URL, each for a time that was guessed wherever a member left, and some of those places forgot to.

## Fix

One rule, in `streams.ts`: **a stream is at a position only while it is asking for what follows it.** Every other stream is absent, from its first request until it has ended.
Streams are counted one by one where their requests come in and are answered, so no way of leaving the channel can lose one.

- Electric's client does not wait for its listeners between server-sent events, so those prove nothing. The package ends each event stream at once, and after the third the client goes on with long polls.
- While a stream runs its listeners or backs off, an abort reaches the signal of its last request. So it is absent for as long as that signal lives unaborted, with no time limit. An abort ends it at once, even if its request never settles.
- A stream whose subset was read at another position leaves, and joins again over HTTP, where a node checks its provisional offset. It is at no checkpoint before that position.

## What no fix can tell apart

In three states Electric's client can stop with no call, abort or other sign that reaches `fetchClient`, or can instead come back after any time:

| after | it has stopped if | it comes back after |
|---|---|---|
| a 4xx other than 409 and 429 | `onError` is missing, or returns nothing | `onError`, and a back-off of up to 32 s |
| its first `up-to-date` | it has `subscribe: false` | its listeners |
| a pause, as for a subset | it is aborted meanwhile | its listeners, or the pause |

Up to any moment, both columns give the package the same calls. So it must either be silent for ever after each refused shape and each closed screen, or forget a stream that may come back. It forgets it after 32 s and `patience`.
A stream whose own code takes longer in one of those states is in neither `shapes` nor `absent` until its next request. `cluster::channels::known_issue_…` shows that. A cure needs a sign from the app or from Electric's client.

## Cost

- After a stream has stopped in one of those states, the default `onCheckpoint` is silent for 34 s, where it was for at most 12. A first sync that is refused with another status than 401 costs 3 s.
- A stream that fails in its own code, as when its function for a header throws, is absent until its signal has been collected as garbage.
- A stream with `liveSse` holds up the channel for up to 0.6 s after each first sync, and Electric's client prints a warning. A client that never falls back to long polls gets a 400.
- A subset that is read ahead costs one more request.

## Tests

`tests/clients/package.mjs`, which `cluster::channels` runs, has a story for each.

## Second reading

Three more ways to tear one, all mended, each with stories. A new stream that resumed from a stored offset was taken for a stream of that URL whose listener was running. It is now told apart by its place, and by having no `cursor`.
A stream that is paused and resumed asks at once, while its listener still runs, so only a live request now counts. (Electric's client then runs two loops, and when one ends it is absent for 34 s. That is left.)
And streams that all waited over 34 s in `onError`, as for one sign-in, were forgotten once the first came back. A stream that comes back late now has the others expected afresh, which can silence the listener for 34 s more.
The argument above holds for what is left, a stream that waits that long while others go on. In Electric's client 1.5.28 nothing that the package can see follows the end of `onError`, and the stream keeps its error either way, so garbage collection tells nothing.
A third reader read these mends and found no fault. A stream that is wrongly taken for a new one leaves the old one absent, which only delays a checkpoint.
Two silences are open, each with a `known_issue_…` in `cluster::channels`. A stream with a `.lift` handle stays off the channel, so it is absent from every checkpoint. And the two loops above do no harm until the next pause ends both: only one is begun again, and the other is absent for 34 s.
