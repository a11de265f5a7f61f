# A checkpoint went back on a node that lagged

## How it showed

`access/checkpoint-goes-back-on-a-lagging-node`. A screen's shapes were replaced, the channel reached another node, and its next checkpoint was 0.6 s older than its last.

## Cause

A node heeded the cursor only through the members that resumed from it. It could not do more, since a bare position may be from before a restore, and would then never be reached.

## Fix

`open` has a new field, `cursor_handle`, which names the cursor's history. The node checks the pair as it does a request's offset and handle. No shape joins before the cursor, unless the database no longer has that position.

## Cost

The protocol gains an optional field, which an older node ignores. On a node that lags, the first shape waits for it to catch up.

## Tests

`channels::no_checkpoint_is_before_the_cursor_although_no_shape_resumes_from_it`, and "a resume names the last checkpoint…" in `tests/clients/package.mjs`.

## Second reading

Read it for a node that has yet to hear of a promotion, a cursor that a restore has undone, and shapes that are added before the first checkpoint. Each is judged as a request's offset is. The script passes. No restore was run. Nothing broke.
