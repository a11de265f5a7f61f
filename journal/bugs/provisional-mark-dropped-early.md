# A restore could go unseen after a subset was read ahead

## How it showed

By reading. There was no script. The new tests confirmed it.

## Cause

A subset can be read ahead of the client's offset, which is then marked as provisional so that a restore causes a refetch. The mark was lost in three ways while the client still had such rows.
A page of the replay could end before them, with a plain offset. An event stream opened with a plain offset. And the reply to another request, which had no mark, could arrive last.

## Fix

Every subset's offset is provisional, and names the incarnation of the client's handle. The first response after it does not end, and no `up-to-date` is sent, before the position of the rows, nor before the newest position
from which the node could have had to read another subset of the table. An event stream opens with the offset that it was given. A replay is thus also one step, so a row no longer shows an earlier value on the way.

One case is left, which needs all of these: a reply that was read ahead is overtaken, the stream then asks a node that has not reached that reply's position, and a restore that the engine did not see falls in between.
Closing it would take a query on Postgres for every subset.

## Cost

A client refetches if it loads a subset with a handle from before a restart of Postgres. Before, only one that had read ahead did. The response after a subset can be longer than a page.

## Tests

In `protocol/subsets.rs`: `no_response_ends_before_the_rows_that_were_read_ahead` and `its_offset_does_not_outlast_the_incarnation_until_the_stream_has_answered`.

### Tests that changed

The checker allowed a refetch at a new incarnation only after a subset that was read ahead. It now allows it after any subset that the stream has not answered, since the engine cannot know of the client's other replies.
`a_new_incarnation_excuses_a_refetch_only_from_a_provisional_offset` changes that one case, and adds that no such refetch is allowed once the stream has answered.
