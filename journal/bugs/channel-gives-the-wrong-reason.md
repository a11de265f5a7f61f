# A channel gave the wrong reason for a refetch

## How it showed

`promises/check.mjs nodes+tight 1030116` judged one refetch to be needless, because its reason was `too_old`. That means that the offset is from before the handle began, and this one was not.
The shape was on a channel. It had been [over 30 s behind](small-pages-never-catch-up.md#a-client-that-stays-behind) in that run, which has a `--retention` of 30 s.

## Cause

If a page of catch-up failed inside a transaction, the channel had the shape admitted again from position zero, to get it a refetch with its next handle. So the reason was always `too_old`, whether the history had gone or a row could not be read.
The refetch itself was needed. The run kept no record, so we cannot show that its true reason was `retention`. But only that path and a new token give `too_old` to a client with an honest offset, and the run has no tokens.

## Fix

The channel passes the failure's reason to admission, as `Received::Unfinishable`. It costs nothing.

## Tests

`a_shape_whose_history_is_gone_inside_a_transaction_refetches`, in the serve crate's `channels.rs`, now demands `retention`.

## Second reading

- **Broken and mended:** the simulation's own shapes would have panicked on `Unfinishable`, since they demanded a position. This has no test, because none of 13,000 seeds takes that path.
- **Only read:** channels over HTTP. They take the absent position as zero, so a token's meter and a lift are given just what they were given before.
- The test fails without the fix.
