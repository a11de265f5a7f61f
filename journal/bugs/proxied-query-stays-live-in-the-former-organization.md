# A query through a proxy stayed live in the former organization

A model's review of the channels at `e2cbe868` found this. Its script is `channels/proxied-query-stays-live-in-the-former-organization`.

## How it showed

The token's `org_id` changed with no `refresh()`. A query through a proxy went on getting the former organization's changes.

## Cause

The link that was to confirm the new claims was opened with the old tickets.

## Fix

A change of claims renews all tickets, and a proxy's answer from before it is asked for again. Only a link whose tickets are all new confirms rows that are [in doubt](pglite-shows-the-former-organisation-after-a-reload.md). Any change of a token that is not a JWT counts as a change of claims. So does `refresh()` if there is neither a token nor a `user`.

## Cost and limits

Each change of claims costs a request for each such query. If the proxy is down for those 8 s, all the user's queries are refetched.

## Tests

They are in `clients/typescript/test`. `ownership.test.ts`: "a proxy follows a new claim…", "a checkpoint under an old ticket…" and "rows from behind a cookie go…".
