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
- While a stream runs its listeners or backs off, an abort reaches the signal of its last request. An abort ends it at once, even if its request never settles. **No clock ends a stream that may have rows.**
- A stream whose subset was read at another position leaves, and joins again over HTTP, where a node checks its provisional offset. It is at no checkpoint before that position.
- A stream that is paused and resumed while its listener runs has two loops, and both must ask. The second is known by its `cursor`, and is dropped at the next request that is not live.
- Each `cursor` that the package gives names its stream, and Electric's client sends it back. So a stream's loops are told from other streams of its shape. After a 409, the old loop is known by its `cache-buster`.
- A loop that outlasts a pause can ask in the new loop's name. So after a pause that ended no request, a live request is first given an empty response, once for each such loop and once after each later delivery of changes. The client handles that after all earlier ones.
- A stream with a `.lift` handle joins the channel like any other. The node lifts its changes, and the package lifts each checkpoint's position.

## What no fix can tell apart

In three states Electric's client can stop with no call, abort or other sign that reaches `fetchClient`, or can instead come back after any time:

| after | it has stopped if | it comes back after |
|---|---|---|
| a 4xx other than 409 and 429 | `onError` is missing, or returns nothing | `onError`, and a back-off of up to 32 s |
| its first `up-to-date` | it has `subscribe: false` | its listeners |
| a pause, as for a subset | it is aborted meanwhile | its listeners, or the pause |

Up to any moment, both columns give the package the same calls. So it must either be silent after each refused shape and each closed screen, or forget a stream that may come back.
It used to forget it after 34 s, which tore a checkpoint if `onError` took longer. Now the stream stays absent until the app calls `forget`, and after those 34 s the package prints a warning that says so.
Only a stream that has never had rows is forgotten, since it shows nothing at any position.

## Cost

- After a stream with rows has stopped in one of those states, or has failed in its own code, the default `onCheckpoint` is silent until the app calls `forget`. A first sync that is refused costs 3 s, or 34 s after a 401.
- An entry on a channel has a new field, `lifts`. An older node tells such a shape to refetch.
- A stream with `liveSse` holds up the channel for up to 0.6 s after each first sync, and Electric's client prints a warning. A client that never falls back to long polls gets a 400.
- Once a stream has been paused between two requests, its listeners are given one more `up-to-date` after each delivery of changes.
- A subset that is read ahead costs one more request.

## Tests

`tests/clients/package.mjs`, which `cluster::channels` runs, has a story for each, and a `known_issue_` for the silence. The node's side of a lifted shape is in `protocol/lifts.rs`.

### Tests that changed

The story "streams that have ended without a sign are forgotten" asserted the timeout. It now asserts that they stay absent, that there is a warning, and that `forget` ends them. A new story keeps the timeout for a stream with no rows.

## Second reading

Three more ways to tear one, all mended, each with stories. A new stream that resumed from a stored offset was taken for a stream of that URL whose listener was running. It is now told apart by its place, and by having no `cursor`.
A stream that is paused and resumed asks at once, while its listener still runs, so only a live request now counts.
And streams that all waited over 34 s in `onError`, as for one sign-in, were forgotten once the first came back.
In Electric's client 1.5.28 nothing that the package can see follows the end of `onError`, and the stream keeps its error either way, so garbage collection tells nothing.
A third reader found the silences of a lifted stream and of two loops. Those mends, and the end of the timeout, came later. A stream that is wrongly taken for a new one leaves the old one absent, which silences the listener and tears nothing.

## Reading of the end of the timeout

Real streams ran on channels of a real node, with random subsets, pauses, slow listeners, slow headers and refetches. None of them ever stopped, yet 6 of 56 pages ended with a stream absent for good. Five had two streams of one shape, and the other had a second loop that began during a refetch.
A loop that a pause has ended then makes the same calls as another stream that is still paused, until the cursor named its stream. A `pglite-sync` that retries a refusal leaves such a stream too.
One more way is mended: a stream that asked for events with a marked handle was taken for a new one at its next request.
A real PGlite with a lifted handle kept up on a channel through a restart of the node, a `TRUNCATE`, new credentials and being opened again.
The changed stories are as strict. The hanging stream is now aborted with a reason of the app's own, which takes the same path as none.

## Naming the stream in the cursor

Real streams ran against the stand-in for a node, with random pauses, subsets, slow listeners, slow headers, a refetch and two streams of one shape. Before, 67 of 320 pages ended silent and 4 were torn.
With the name, 3 of 320 ended silent, and 1 was torn by a loop that had outlasted a pause. With the empty responses too, 3 of 1,120 ended silent, all with two streams and a refetch, and none was torn. In 3 others a stream ended with an error, which was not looked into. The stories are in `package-restarts.mjs`.

What is left:

- **A `pglite-sync` that retries a refusal** forgets its handle, offset and cursor. It makes the calls of a new stream beside one whose `onError` is still running, with old rows. To forget the refused one would tear that page's checkpoints, so it stays absent. This is the `known_issue_`.
- **A client sends no cursor until it is up to date.** A second loop that begins between two pages is taken for a new stream, and so can one be in a refetch. That can silence the listener, and `forget` ends it. Each has a `known_issue_`.
  In a refetch one stream is enough, if the new loop asks after the old. That story passed before cursors had names, when a loop could be taken for another stream of its shape, which could tear a checkpoint.
- Two stray loops can tear a checkpoint, as follows.

## Two stray loops

One empty response covers one loop that was making its headers through a pause and a resume. If two such loops ask while a third runs the listeners, the second is taken for that one, and the checkpoint is announced early.
`known_issue_two_loops_that_outlast_pauses_tear_a_checkpoint` shows it.

**Tried: one empty response after each delivery for every loop that may ever have strayed.** That passes the story. But the count never falls, since a loop that has ended gives no sign. After 50 pauses during listeners, as subsets that a listener asks for make them,
one change took 51 responses and 51 calls for headers, and the whole channel waits for those. That would make ordinary apps ever slower, so it was not kept.
No smaller number is safe. With the listeners still running, so many stray loops make the same requests as one loop whose listeners have finished, because all read the stream's one offset and cursor after their headers.

## Reading of the named cursors

Real streams made first syncs of nine pages against the stand-in, with slow listeners and one or four pauses.

- **The 409 for a stream that begins between pages also hit a stream's own second loop,** which is [mended](pglite-after-a-cut-response.md#fourth-reading).
- With one pause 3 of 60 pages ended silent, and with four 45 of 60, as before the names. The pauses lasted under 10 ms, and listeners up to 40 ms. None was torn, and no stream fell behind.
- The only errors of streams were 400s from closing the channel, since an abort reaches only one of two loops. Whether the three errors above were those is not known.
- The stories of `package-restarts.mjs` gave the same results in every run, 12 or 36 of each, with their processes stopped again and again for up to 0.3 s.
- Both tests of `cluster::upgrade` failed once, as late, while they shared three cores with other tests' clusters at a load of 130. One failed before any serve node was replaced. They passed on the same cores one at a time.
