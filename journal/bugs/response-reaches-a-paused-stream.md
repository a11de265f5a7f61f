# A response that reached a paused stream left a subset's rows stale

## How it showed

CI failed at `cf97684f`, in `tanstack_db_is_right_in_every_mode_while_nodes_are_killed`: a list kept three rows of a project that its user had left. There was no script.
With a record of every request, and two cores for each run, that test failed in 13 of 303 runs. In each of the 13, the stream had applied a response to a request that it had aborted.

## Cause

Electric's client pauses its stream for a subset by aborting the request. It does not look at the signal again when a response comes.

1. A first subset is asked at offset A, and the stream is paused.
2. The stream's response arrives all the same. It deletes a row, and moves the stream to B.
3. A second subset is asked at B. TanStack DB does that because of the delete.
4. The first reply has the deleted row. It also takes the stream back to A, which would repeat the delete.
5. The second reply comes last, and puts the stream at B. The row stays for good.

[Rule 1](../design/subsets.md#which-position-a-subset-is-read-at) assumed that all the subsets of one pause have one offset. Step 2 can happen in three ways:

- A `fetchClient` waits for something after it has read the body, as the test's does, or a platform's `fetch` is slow to abort.
- **The client had fetched the page ahead.** That request is tied to the signal of an earlier one, so the pause does not abort it. This needs only an ordinary `fetch`, and a catch-up of several pages.
- The stream runs two loops of requests, and the pause aborts only one.

## Fix

A provisional handle also has the position of its reply's offset. The second reply has no handle, so it leaves that alone. A node that is sent such a handle with a subset's later offset goes on from the earlier position.
The later one still counts as read ahead, so no response ends before it. This covers a client's subsets until its stream has first answered, if the second is read at its offset. All 13 failures were before that answer.

Once the stream has answered, a reply usually has no handle, since that would replace the mark of a reply that was read ahead. Any subset can be the first or the second of a pair, so no rule for replies alone serves both.
The stream therefore alternates between two kinds of place. At one, replies have no handle, and the stream is never sent changes. It is sent an empty response, whose handle ends in `.due`. At the other, replies are provisional, and the stream is sent its changes.
So a response with changes always leads from a place whose replies have a handle to one whose replies have none. A stream waits at the latter, so the subsets of a quiet shape are answered as before. Our package follows such an empty response itself.

With `log=changes_only`, a page that is not the last has `electric-snapshot: true`. The client's only use of that header is to not fetch ahead.

## Cost

**With `log=changes_only` and an `expired_handle`, each delivery by long poll takes two requests, and one more round trip.** Each page of a catch-up is also read twice. In a round of the campaign with 1,735 clients of all kinds, there were 2% more responses.

**A subset that is asked between those two requests is provisional,** so its client refetches if Postgres restarts before its stream has answered. The first build of this failed seed 1100101 by that, with one `NeedlessRefetch` in eight restarts and promotions.
That reply has a handle, which may replace the mark of one that was read ahead, so it must have the mark too. A refetch is better than a stale row, so the fix was kept, and **the checker now excuses that refetch,** for such a subset only.

**Without our package, `forceDisconnectAndRefresh()` returns before the changes that are due,** and a catch-up needs longer gaps between subsets. The [third reading](#third-reading) has the figures.

A stream with `log=changes_only` fetches the pages of a catch-up one after another. A provisional handle is about 15 bytes longer. In this race the client is sent the late response's changes again, as it already was if the first reply came last.
An older node reads such a handle as provisional, and ignores the position.

## What is open

- The second reply has a handle if it is read ahead, or if its client names no expired handle. It then replaces all that the first left in the client, whose next request is exactly that of a client that never asked for the first.
- A response that outlasts the pause in which it was aborted can take a stream back to a place that it has left, and a second such response can then move it on.
- An event stream moves its own offset, with no new handle.

Two other cures were [tried against a model](#second-reading). One repeats changes after every subset, and the other made the client start again in silence once.

## Tests

In `protocol/provisional.rs`: `the_stream_goes_on_from_a_provisional_offset_that_a_later_one_has_replaced`, `so_it_does_from_any_place_at_which_it_was_sent_changes`, `a_stream_is_told_that_changes_are_due_only_if_they_are` and `a_client_that_may_load_subsets_is_told_not_to_fetch_pages_ahead`. What is open has `known_issue_a_late_response_moves_a_client_that_names_no_expired_handle_past_a_subsets_rows`.
`subset-rules.mjs` forces the race with TanStack DB, with and without the position in the handle. Two tests in `protocol/subsets.rs` expect the handle's new ending.
`package-subsets.mjs` has "a stream is not shown a response that only says that changes are due".

## Second reading

This came before `.due`.
No ordinary sequence was found in which the position takes a client back. It counts only with a later offset of a subset, and only a reply with no handle leaves the two together. That reply was asked under an unmarked handle, so a response came between the requests.
Event streams, channels, our package, saved places, lifts, restores, caches and older nodes were only read. The new tests passed over 20 times each, and those in Rust fail at `cf97684f`. The two changed assertions are as strict.

- **Version 1.5.25 of the client ignores `electric-snapshot`,** and still applied a page during a pause. TanStack DB allows that version. The documents now say so.
- The race in `subset-rules.mjs` would have waited for ever if the stream had been given a 503. It now holds only a success.

Other cures were tried with the real client and a model of a node, in 600 runs that each try the race six times. The figures are the runs that ended with a wrong row. With an ordinary `fetch` and a listener that does not wait, none did.

| the node | a `fetch` that ignores aborts | a listener that waits | cost |
|---|--:|--:|---|
| gives no handle, as before `.due` | 524 | 84 | |
| says first that changes are due, as now | 22 | 0 | [Above](#cost). |
| answers the first subsets of each pause with a 409 | 1 | 0 | Two more round trips for each pause. Streams of one shape share `expired_handle`, which was not modelled. |
| gives each reply the offset at which the stream's last response began | 0 | 0 | That response's changes are repeated after every subset. |

The 409 works because the client then discards any response that has the former handle. The stream's next response must be empty, and give an unmarked handle.

## Third reading

This was of `.due`, with the real client and a real node. The figures are the runs of 90 that ended with a wrong row. Each run tries the race six times.

| the client | before | after |
|---|--:|--:|
| a `fetch` that ignores aborts, within the pause | 38 | 1 |
| the same, with no such limit | 37 | 0 |
| a listener that waits | 4 | 0 |
| an ordinary one, also with refreshes, a busy shape, SSE or version 1.5.25 | 0 | 0 |

- **The checker would have failed a round now and then.** It required a response without `live` to advance or be up to date, and a `.due` does neither. Its clients ask like that at the end of a round. It now allows a response that turns the handle into a `.due`, and refuses two in a row. The test is `a_response_may_leave_its_client_behind_only_to_say_once_that_changes_are_due`.
- **`forceDisconnectAndRefresh()` returned before a change that the node had,** in 5 of 5 tries with slow long polls, and in none before. The client is not told that it is up to date, and the change follows at once. To send it in the first response would bring the race back, since TanStack DB asks for a subset next.
- **Subsets can starve a catch-up sooner.** After one at a `.due`, the next response has the whole backlog, and each further subset aborts it. With nine pages and gaps of up to 25 ms, none of three clients finished until the subsets stopped, where all had. With gaps of up to 100 ms there was no difference.
- With long polls, a quarter to a half of the later subsets in these runs were asked at a `.due`, since each follows a write.

A catch-up of nine pages also ended rightly through a caching nginx, with our package, and from a saved `.due` handle, which an older build reads as a plain one.
Five rounds of faults, those of CI, were run with clients that ask for a subset after every `.due` and then wait. The checker excused each refetch that this caused.
Tokens, tickets, named shapes, new access paths and `awaitTxId` were only read.

## The package

The package was exposed too. It withholds a response if the pause comes first, but cannot take back one that it has handed over. In Node 20, a subset named the earlier place if it was asked for within 2 microtasks of a channel's response, or 8 of a page's.
A row then stayed stale for good if a second subset's reply came last. Otherwise a change came twice. TanStack DB had the stale row after a page of a catch-up, but not after a channel's response, since it refreshes a live stream first.

**Fix.**

- **The subset is read again.** When a reply comes, the package looks at whether the stream has just been answered from the subset's place. If so, it reads the subset at the place of that response. That also covers a request that a second loop hid from the pause.
- **That reply has an empty offset,** so the client keeps its own. Otherwise it would skip the response's changes if the app's code had dropped them. A provisional mark is still on the handle. A subset from `-1` keeps its reply's offset, since that stream has no rows yet.
  The offset is empty too while another reply may take the stream back. The package then sees that, and orders a refetch.
- **A 409 has a window of its own,** of 6 microtasks. The client takes the 409, forgets the pause, and goes on beside the subset. The subset is now refused when the stream asks again, or when a later subset shows that the 409 was taken.
- **A loop that began in the same window** asked from the earlier place. It was believed if the stream had ever read a subset, and got a change twice. Now it is believed only if a subset has ended since the last response.

**Cost.** Such a subset is read twice, and is 130 ms late if its stream is not yet up to date. One that meets a 409 fails with a 400, and so can a `fetchSnapshot` that is open when a paused stream begins a refetch.

**Tests.** The stories in `package-subsets.mjs` try each number of microtasks, for a channel's response, a page, a refetch's first page and a 409. The first three are tried with both orders of the replies. Other stories have two loops.
Each fails without the fix, except that of the dropped response, which fails if the offset is not emptied. One older story's stand-in sent a change to a stream that was already past it, which the refetch had hidden. It no longer does.

Random pages had one attached stream, which asked for subsets up to 15 microtasks after a response. Each figure is of 200 pages.

| | stale for good, before | a change twice, before | stale, after | twice, after |
|---|--:|--:|--:|--:|
| no faults | 2 | 47 | 0 | 0 |
| refetches | 6 | 134 | 0 | 0 |
| pauses, slow listeners and slow headers | 0 | 30 | 0 | 0 |
| all those, errors and `fetchSnapshot` | 1 | 91 | 0 | 2, 4 and 8 in three runs |

**What is left.** A subset in the window of a 409 is not refused if it reaches the package only after the stream has asked again, or if its reply has been handed over by then. That takes slow headers, a wrapper or a slow listener.
In the first case it looks like a `fetchSnapshot`, which pauses nothing. It can bring old rows, or make a change come twice. All 8 pages of the last run had a subset asked for at a 409 just before the fault. An expected failure in `channels.rs` shows the old row.

### Second reading of the package

Four things broke. Each has a story in `package-rereads.mjs`, which passed before the fix, failed with it, and passes now.

- **An empty offset could make the client drop its place in silence.** Until a stream is up to date, the end of each pause counts as a request, and five at one offset in half a second are a fast loop. Five subsets in a row did that, if the app's code had dropped a page. Such a reply now waits 130 ms.
- **A subset after a refetch got a needless 400,** if the refetch began at the stream's old position, and an earlier subset was slow or tried again. That was 9 of 1,875 subsets of attached streams, with errors and slow headers. The handle is now compared too, and it was 0 of 2,719.
- **Of two streams of one shape that share a function, the first to go on after a refetch refused the other's subsets.** That was 12% of all their subsets, in pages that refetch often. Now it refuses only those from before the 409.
  About 5% still fail, as before the fix: one stream's 409 refuses the other's subsets, if it may have a second loop. `attach` has none of this.
  A subset does not say which stream's it is, and a wrong guess would keep old rows. The expected failure is `known_issue_one_streams_409_refuses_the_subset_of_another_that_shares_its_fetch_client`.
- **One such stream's subset could be read again with the other's handle,** which a reply with no handle then hid from it. Now their handles must agree. It can still be read at the other's later position, which its stream then catches up with.

A fifth story shows that a subset is read once if a reply has only changed the handle. A first draft took that for a move, and silenced some pages.

`tanstack.mjs` was also run with `attach` against a cluster whose nodes are killed, beside 24 plain streams that ask for a subset just after a response. Before the fix those were given 1,661 changes twice in a run.
In six runs since, four of them with a `TRUNCATE`, over 150 subsets a run were read again. No row was wrong, no change came twice, no subset was refused, no client saw a fast loop, and no stream was shown a handle with `.due`. Three of the six came after the mends above.

The changed story is as strict: it still fails if either of the older fixes that it guards is taken out of the earlier package. The new stories passed in Node 20 and 22, while their process was stopped at random for up to 250 ms.

### Third reading of the package

The mend that compares handles left a stale row, if two streams of one shape shared a function and the late response changed the handle. The handle from before that response now counts too.
Its story is "a subset is read again after a response that changes the handle…" in `package-rereads.mjs`. This came after the last independent check.
