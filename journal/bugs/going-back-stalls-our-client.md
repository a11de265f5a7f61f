# Going back to the previous release stalled the client

A model's review of restores and upgrades at `e2cbe868` found this. Its script is `restores/going-back-stalls-our-client`.

## How it showed

Every client with a cursor stayed `behind` with no error, also after a reload.

## Cause

That release reads `cursor_check` as 16 bits, and closed the channel as malformed. The client sent the same frame for ever.

## Fix

If a channel with a cursor is refused as malformed, the client drops the cursor and refetches. It ignores a POST's 400 if a WebSocket has worked, since that may be a gateway's.

## Cost and limits

A gateway that answers POSTs with 400 causes a refetch if a client's first WebSocket fails.

## Tests

They are in `clients/typescript/test`. `network.test.ts`: "a node that cannot read the cursor causes a refetch without it".
