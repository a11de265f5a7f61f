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
