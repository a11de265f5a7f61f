# Changing the secret ended proxied queries

A model's review of restores and upgrades at `e2cbe868` found this. Its script is `restores/changing-the-secret-ends-proxied-queries`.

## How it showed

The proxy got a new secret 4 s after the engine. Every open query kept a 401 for good.

## Cause

The client took the engine's refusal of the proxy for a verdict on its user.

## Fix

The engine's 401 has `Retry-After`, so the client [asks again](open-queries-stay-dead-after-a-deploy.md). A proxy's own 401 or 403 is not retried in that way, since the next user of the cookie would have their rows saved under the former `user`.

## Cost and limits

The query has an error and no rows while the secrets differ. The proxy must pass that header on. Its value is 0, since a first version with 1 delayed every query whose token had expired on its way.

## Tests

`clients/typescript/test/network.test.ts`: "a query whose proxy has refused a ticket comes back when it gives one" and "a query whose proxy refuses its user is not given to the next one who has the cookie".

## Second reading

A proxy's own denial [was retried after all](denied-query-comes-back-with-the-next-users-rows.md), if it came at a renewal. That is fixed.
