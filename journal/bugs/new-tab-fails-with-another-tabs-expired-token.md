# A new tab fails with another tab's expired token

A model's review of the clients and connectors at `ccd6d130` found this. Its script is `browsers/new-tab-fails-with-another-tabs-expired-token`.

## How it shows

A user signs in in a new tab while an old one still has an expired token. The new tab's queries have a 401, and `ready` rejects, until it takes over 2 s later. A tab that is live when the leader's token expires loses its rows in the same way (P31, P32).

## Cause

`device/follower.ts` copies the leader's 401 as a final refusal, although it knows that the fault may be the leader's own.

## Fix

The leader's reports say when its token expires. From then on, a tab whose own token has not expired copies nothing and takes over at once, even if it is hidden. A tab that has no token yet copies the rows, and not the refusals.

The device's clock may be behind, so a tab does the same if the leader reports a 401 and its own token expires later. It does not if its own was refused when it last led, or tabs would take over in turn for ever.

## Cost and limits

If the clock is behind, a tab that is live when the leader's token expires is still `loading` until the leader has its 401. If a token is refused for another reason, tabs whose tokens expire no later show the 401 for 2 s.

## Test

In `clients/typescript/test/tabs.test.ts`: "a tab loses no rows and has no error if the leader's token …", "a new tab has no error if the leader's token has expired by another clock" and "tabs whose tokens are all refused do not keep taking over".

## Second reading

Reading found no fault.
