# A shape that was dropped as it was withdrawn leaked later rows (fixed)

A model that had not written the edges found this by reading `40393311`. No release had it.

## How it showed

A client behind an edge stopped reading for a moment. The operator tightened one of its shapes, and a row was then committed that only the old rule admitted. The client sent `remove` for that shape, or a new token, and began to read again. It was sent the row.

A client could so get up to 64 KiB of changes from up to 20 s after the tightening, which are a conversation's credit and the time for which it may read nothing.

## Cause

A worker does not judge an edge's shapes. The edge looks at a channel's shapes when a catalog comes, and leaves the worker if one has been withdrawn. But a client's frames change the edge's record at once, and go before the link's messages. After `remove` the record lacked the shape, and after a renewal it had the new definition's name. So the edge found nothing withdrawn, and passed on what the worker had written meanwhile.

## Fix

The record keeps the names that it has lost since its worker began, and those count too. Looking at the shapes before each of the client's frames would not do, since a `remove` can still be on its way to the worker when the catalog comes.

## Cost

A channel that once had a withdrawn shape is handed over, although it no longer needs that. If its client then has a part of a transaction, it is closed with 1013.

## Test

`a_client_that_drops_or_renews_a_shape_as_it_is_withdrawn_is_sent_no_later_row`, in [`withdrawals.rs`](../../crates/serve/tests/serve/edges/withdrawals.rs).
