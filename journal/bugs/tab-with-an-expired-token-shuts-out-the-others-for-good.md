# A tab with an expired token shuts out the others for good

A model's review of the clients and connectors at `ccd6d130` found this. Its script is `browsers/tab-with-an-expired-token-shuts-out-the-others-for-good`.

## How it shows

Two visible tabs of one user have their own tokens, and one has expired. After a short outage the other has a 401 and no rows, and its writes stop, although its token is valid (P35, P46, D48).

## Cause

In the outage the tab with the expired token takes the lead. `device/follower.ts` never lets a tab that has led take over from a visible leader again until that one has been well.

## Fix

A tab whose token has expired does not depose a running leader whose token has not. And having led before does not keep a tab from deposing a leader that has a 401, unless it had one itself. That covers tokens whose expiry cannot be read.

## Test

In `clients/typescript/test/tabs.test.ts`: "an outage does not leave the lead with a tab whose token …".
