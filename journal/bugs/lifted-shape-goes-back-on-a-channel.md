# A lifted shape's position went back on a channel

## How it showed

The [fix for PGlite](pglite-ignores-a-restore.md) caused it, and the independent check of `193cabf` found it. After a restore or a lossy promotion, `promises/check` reported `WrongState` and `OutOfOrder` for members of channels,
in three runs of three (`mixed 7100`, `history 7103` and `history 7110`). A member's position went back by 30 MB with no 409. Its rows were right.

## Cause

A channel offers a lift with every 409, since a ticket does not say which library it is for. A client that was written from the manual starts again with an `expired_handle` and no `cache-buster`, so it was taken for
`pglite-sync`, and was shown lifted positions. The channel then accepted its handle, and sent true ones.

## Fix

A first sync takes up a lift only if it also has `log=full`, as PGlite's does. A shape whose positions are still lifted can join a channel only with `lifts`, by which our package says that it lifts each checkpoint itself. Otherwise it is told to refetch, under a handle with no lift.

## Cost

A client that looks like PGlite in all three ways, and uses a channel without our package, refetches twice after a restore.

## Tests

`a_channels_own_client_is_not_taken_for_pglite` and `a_lifted_shape_refetches_before_it_joins_a_channel`, in `protocol/lifts.rs`.

## Second reading

The handle in the channel's 409 has no lift, and our package then sent no lifted shape to a channel, so reading found no loop of refetches, with a ticket or without. No new case was run.
