# A new tab fails with another tab's expired token

A model's review of the clients and connectors at `ccd6d130` found this. Its script is `browsers/new-tab-fails-with-another-tabs-expired-token`.

## How it shows

A user signs in in a new tab while an old one still has an expired token. The new tab's queries have a 401, and `ready` rejects, until it takes over 2 s later. A tab that is live when the leader's token expires loses its rows in the same way (P31, P32).

## Cause

`device/follower.ts` copies the leader's 401 as a final refusal, although it knows that the fault may be the leader's own.

## Fix

The leader's reports say when its token expires. From then on, a tab whose own token has not expired copies nothing and takes over at once, even if it is hidden. A tab that has no token yet copies the rows, and not the refusals.

## Cost and limits

It goes by the device's clock. If that is behind, or the token is refused for another reason, the other tabs still show the 401 for 2 s.

## Test

In `clients/typescript/test/tabs.test.ts`: "a tab loses no rows and has no error if the leader's token …".
