# TanStack DB's progressive mode failed with a duplicate key

## How it showed

During a first sync, two overlapping subsets were read on either side of an update, and the second query failed for good. Script: `operations/tanstack-progressive-fails-with-a-duplicate-key`.

## Cause

With `log=full` each subset was read at the newest position. TanStack DB inserts a subset's rows as they come, and refuses a key that it has with other values.

## Fix

A subset is read at the client's offset, which during a first sync is one position.

A subset whose own arrangement begins after that position is found among the shape's rows, which the first sync is reading anyway. The arrangement is still begun, for later clients.

## What is left, and why no node can mend it

A subset that is sent before the first page has arrived has `offset=-1` and no handle. Two such subsets, or one and the first page, would have to agree on a position.

1. Each request is exactly that of a client which asks for nothing else, and such a client must be given current rows. Two of them that come on either side of an update must differ.
2. A 409 cannot make them agree. It replaces the stream's handle, and a second one also replaces `expired_handle`. A request can be held back just before its last 409 until the other has been read, and that 409 then removes every trace of the other. The stream's own `offset=-1` is in flight meanwhile, and no 409 reaches it.
3. Refusing the subset until it has an offset fails for `fetchSnapshot` on a stream that is never started, which Electric's own tests do. Electric's client also gives up after five 409s, and repeats the same URL after a 503, so it cannot be made to wait for the first page.
4. TanStack DB refuses the second row only if it differs, and nothing in a reply makes it an update. Leaving the row out would be a wrong answer.

The same holds while the stream catches up after its last page, if that takes several responses: its offset moves, and the earlier subset has left nothing in the client. The query fails with an error, and shows no wrong row.

## Cost

`fetchSnapshot` gives the rows at the stream's offset, and not the newest. The first subset by a new key waits until the store has read the shape.

## Tests

`during_a_first_sync_it_is_read_where_that_is`, in `protocol/subsets.rs`. In `protocol/provisional.rs`: `a_subset_that_would_need_a_new_arrangement_agrees_with_the_first_sync`, and `known_issue_subsets_before_the_first_page_disagree` for what is left.

## Second reading

The proof had left out `expired_handle`, in which [two 409s](first-subsets-miss-a-change.md) can leave a position for a late request to read at. That is enough for a start that is no later than any rows, but not for one position, as step 2 now says.
This was by reading. The test that became an ordinary one is unchanged.

## With the package

The subsets need agree only with each other, since TanStack DB discards their rows when the first sync ends. The package knows which are one stream's, so until that is up to date it sends each with the handle and offset of the first one's reply.
That covers both cases. A subset waits for the first, but none waits for a page. A stream that has not begun is not affected. The stories are in `package-subsets.mjs`.
Without the package the proof holds, and nothing is left to try.
