# A channel waited for a cursor that a restore had undone

## How it showed

A channel resumed from a cursor 5 MB beyond the end of the log, with a handle of the present history. That is what a client brings after [a restore that no node has noticed](restore-with-memory.md).
Its shape rightly got a 409, refetched, and was added again. The channel then sent only heartbeats, and no changes. It would have gone on so until the log passed the cursor, which on a quiet database can take days.

## Cause

No checkpoint may precede the client's last, so the channel took a cursor of its own history as a lower bound. It kept that bound when the shapes that had resumed from it ended.

## Fix

If the cursor is still ahead of the node and no shape is waiting for it, the channel waits for it as a request does for its offset. It forgets a cursor that is beyond the end of the source's log.

## Cost

If the node cannot reach such a cursor in 11 s, the channel now closes, and its client resumes on any node. It used to wait.

## Tests

In `serve`:

- `nor_does_a_cursor_of_the_same_history_that_a_restore_has_undone`. It replaces a test that expected the silence.
- `no_checkpoint_precedes_a_cursor_that_the_source_has_even_if_its_shape_has_left` keeps the rule for a node that lags.

## Second reading

Nothing broke. Both tests fail on the old code.
The old test was written for [a node that lags and refuses every member](../channels.md), but it stood in for the lag with a position that the source never had. The new one has a real lag, and allows no checkpoint before the cursor either.

Only read: the cursor is forgotten only if the leader's confirmed head is before it, or the epoch has ended, which closes the channel. Without a leader it is kept, and the channel closes. If the log passes it before the leader answers, the channel waits for it.
The package does not compare positions, so it accepts the earlier checkpoint.
