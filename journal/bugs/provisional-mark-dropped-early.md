# A restore could go unseen after a subset was read ahead

## How it showed

By reading. There was no script. The new tests confirmed it.

## Cause

A subset can be read ahead of the client's offset, which is then marked as provisional so that a restore causes a refetch. The mark was lost in three ways while the client still had such rows.
A page of the replay could end before them, with a plain offset. An event stream opened with a plain offset. And the reply to another request, which had no mark, could arrive last.

## Fix

Every subset's offset is provisional, and names the incarnation of the client's handle. The first response after it does not end, and no `up-to-date` is sent, before the end of Postgres's log,
since any node may have read another subset that far. An event stream opens with the offset that it was given. A replay is thus also one step, so a row no longer shows an earlier value on the way.

**The refetch cannot be avoided.** Take two requests with one offset. The first needs a new arrangement and is read ahead, and the second is read at the offset and arrives last. Then Postgres and the engine are restored together to before that arrangement.
The stream's request, the catalog and the lineage are now exactly those of a client that sent only the second request before a plain restart. The first client holds rows that were undone, so both must refetch.

## Cost

A client refetches if it loads a subset with a handle from before a restart of Postgres. Before, only one that had read ahead did. The response after a subset can be longer than a page.
It waits for one shared query on Postgres, and is a 503 while Postgres or all ingesters are down.

## Tests

In `protocol/subsets.rs`: `no_response_ends_before_the_rows_that_were_read_ahead` and `its_offset_does_not_outlast_the_incarnation_until_the_stream_has_answered`.

### Tests that changed

The checker allowed a refetch at a new incarnation only after a subset that was read ahead. It now allows it after any subset that the stream has not answered, since the engine cannot know of the client's other replies.
`a_new_incarnation_excuses_a_refetch_only_from_a_provisional_offset` changes that one case, and adds that no such refetch is allowed once the stream has answered.

## Second reading

The first response still ended too early if the overtaken reply came from a node that was ahead, or was a first subset that needed no new arrangement. It now passes the end of Postgres's log (`the_next_response_has_all_that_any_node_may_have_read`).
No way was found round the wider refetch, for the reason above. The checker's excuse matches that cause. Its test now also shows that it ends when the stream answers, and that it does not cover a restart before the last answer.
A third reader followed the wait for the source's head through the code, and ran no new case. The leader shares one query among all who ask, and commits an empty transaction if an idle stream stops short of the head.
