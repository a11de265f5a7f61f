# A restore could go unseen after a subset was read ahead

## How it showed

By reading. There was no script. The new tests confirmed it.

## Cause

A subset can be read ahead of the client's offset, which is then marked as provisional so that a restore causes a refetch. The mark was lost in three ways while the client still had such rows.
A page of the replay could end before them, with a plain offset. An event stream opened with a plain offset. And the reply to another request, which had no mark, could arrive last.

## Fix

A reply that may have been read ahead marks the *handle* as well as the offset, and the mark names the incarnation of that handle. The first response after it does not end, and no `up-to-date` is sent, before the end of Postgres's log,
since any node may have read another subset that far. An event stream opens with the offset that it was given. A replay is thus also one step, so a row no longer shows an earlier value on the way.

**Tried first: every subset's offset is provisional.** That was right, but clients of subsets then refetched at every restart or free promotion: 291 times in 17 promotions.

**A position cannot prove that nothing was lost.** Take two requests with one offset. The first is read at the offset and arrives last. The second is read later, ahead of all that the first could know of. Then Postgres and the engine are restored together to before it.
If the last reply replaces all that the other left in the client, the stream's request, the catalog and the lineage are exactly those of a client that sent only the first request before a plain restart.

**Kept: a reply that was read at the offset has an empty handle.** Electric's client then keeps the one that it has, so the mark survives, and this reply needs none. Its offset is still new each time, or the client would blame a cache.

**What is left.** A client that copies the header blindly would lose its handle. So only one that sends `expired_handle`, as Electric's does after any 409, is given an empty one. That covers every client that begins with a subset.
One whose stream began first, and that has never had a 409, still refetches. Giving it empty handles too would end that, and break every other client of subsets that has been written so far.

**No fix exists that is right for a client which copies both headers.** Its next request depends only on its last reply. So by the argument above, either every reply to it is marked, or none of its subsets is ever read ahead.
A subset that needs a new arrangement cannot be read at the offset, and the stream is paused meanwhile, so the second means refusing that subset for good or ordering a refetch. Until its first 409, Electric's client sends what such a client sends. These ways round it were weighed:

| idea | why it fails |
|---|---|
| Put the mark in `electric-cursor`, or in a header of its own. | A client that does not carry it keeps rows that a restore undid. |
| Answer a subset that must be read ahead with a 409, so that Electric's client names an expired handle. | Any other client then refetches whenever a subset needs a new arrangement, which is far more often than Postgres restarts. |
| Give every stream a 409 at its start. | It takes two, since one to a request without a handle is not remembered. After a refetch TanStack DB loads every row for an ordered query. |
| Record in Postgres that a subset was read ahead, and refetch only then. | A restore undoes the record. |
| Read at most so far ahead of the offset, and refetch only if the incarnation ended before that. | A new arrangement can begin any distance ahead. And a restart just after the subset ends the incarnation within any such bound. |

## Cost

A client refetches if it reads a subset ahead, or its first one, with a handle from before a restart of Postgres. The response after such a subset can be longer than a page.
It waits for one shared query on Postgres, and is a 503 while Postgres or all ingesters are down. A proxy that drops an empty header makes Electric's client fail a subset that it sends by POST. An older node ignores the mark on a handle, and gives a 409 for one that takes upserts.

## Tests

In `protocol/subsets.rs`: `no_response_ends_before_the_rows_that_were_read_ahead` and `its_offset_does_not_outlast_the_incarnation_until_the_stream_has_answered`.

In `protocol/provisional.rs`: `a_restart_causes_a_refetch_only_after_a_subset_that_was_read_ahead`, and `known_issue_every_subset_is_provisional_for_a_client_that_names_no_expired_handle` for what is left.

### Tests that changed

For the first fix, the checker allowed a refetch at a new incarnation after any subset that the stream had not answered. It again allows one only after a first subset or one that was read ahead, and its own test has that case back.
The restart may still be at any time since the stream last answered. The checker's client now keeps its `expired_handle`, and its handle if a reply has none, as Electric's does. Two tests in `protocol/subsets.rs` and the stand-in for rule 5 in `subset-rules.mjs` allow for the handle's ending.

## Second reading

The first response still ended too early if the overtaken reply came from a node that was ahead, or was a first subset that needed no new arrangement. It now passes the end of Postgres's log (`the_next_response_has_all_that_any_node_may_have_read`).
The checker's test also shows that its excuse ends when the stream answers, and that it does not cover a restart before the last answer.
A third reader followed the wait for the source's head through the code, and ran no new case. The leader shares one query among all who ask, and commits an empty transaction if an idle stream stops short of the head.

## Reading of the empty handles

**It broke one case, which is mended.** A stream that was paused and resumed during a listener runs two loops, and a subset pauses only one. The other can be given a 409 while the reply is on its way.
Electric's client then had the new handle with that reply's rows and offset, and a node went on from there. It kept another user's rows, or those that a restore undid. A reply used to put the old handle back, which caused another refetch.
Such an offset now has a hash of its handle, and is refused with any other (`the_offset_of_a_reply_with_no_handle_is_refused_under_any_other`). An earlier build reads the offset and ignores the hash.

Electric's client read subsets by GET and POST through the test bed's HAProxy and nginx, with long polls, events and a channel. Both proxies passed the empty headers on, and no client refetched or had a wrong row.
Mixed builds were only read. An older node dropped the ending for upserts, which is [mended](on-demand-misses-a-row-that-moves-in.md#mixed-builds).
The changed tests are as strict, and the checker's excuse is narrower. It takes a reply for read ahead by its position, so it would report the needless refetch of a client that names no expired handle.

## Reading of the hash

By reading, the hash holds for a marked handle, an event stream, a stale subset that gives its offset back, and an offset of an earlier build.
**It helps only if the stream sends that offset, and usually it does not.** A 409 ends the subset's pause, so the stream is waiting for a response when the reply comes, and that response replaces the offset. The reply's rows stay.
The stream then makes exactly the requests of one that never had the reply, and the reply was right when it was read. So no node can mend this, and a handle in the reply would be replaced in the same way.
The package sees both, and now fails such a subset with a 400. Without it this is a known issue. Both have stories in `package-subsets.mjs`, against a stand-in for a node.
Another reading of the client found nothing left to try: it gives a reply's rows to the listeners before it looks at any header, and keeps nothing of the reply that the next response does not replace.
