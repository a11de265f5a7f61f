# A new tab fails with another tab's expired token

A model's review of the clients and connectors at `ccd6d130` found this. Its script is [`browsers/new-tab-fails-with-another-tabs-expired-token`](../../tests/known-issues/browsers/new-tab-fails-with-another-tabs-expired-token.mjs).

## How it shows

A user signs in in a new tab while an old one still has an expired token. The new tab's queries have a 401, and `ready` rejects, until it takes over 2 s later. A tab that is live when the leader's token expires loses its rows in the same way (P31, P32).

## Cause

`device/follower.ts` copies the leader's 401 as a final refusal, although it knows that the fault may be the leader's own.

Open.
