# Open queries stayed dead after a deploy

A model that built apps on the client found this at `e2cbe868`. Its script is `apps/open-queries-stay-dead-after-a-deploy`.

## How it showed

A column was renamed two seconds before the new file of shapes came. Every open query kept its 400 until a reload. So did a query that an older engine could not serve, after the upgrade.

## Cause

The client took every such refusal for final.

## Fix

A refused query keeps its status and its error, and asks again if a deploy could end the refusal. The waits grow by about 1.5 s each time, up to between 30 and 60 s.

It asks again after a 404, an engine that is too old, or any refusal with `Retry-After`. The engine adds that header to a 401, and to the 400 of a first sync that cannot be planned. A query that was being served always asks once more, to learn which kind its refusal is.

Retrying every 400 was rejected. A filter that fails on a row, or a read that is too large, would cost Postgres a read and the user their budget every minute. A 503 for a shape's own SQL would not have helped a client's filter on a column that is yet to come.

## Cost

A query that is wrong for good makes a request about every 45 s until it is closed, and keeps a Node process alive as a live one does. The engine plans a refused first sync twice.

## Tests

`clients/typescript/test/network.test.ts`: "a query that gets a 400 keeps its error, asks seldom, and is live when that ends", and the stories after it. `crates/sharedview/tests/protocol/mistakes.rs`: `a_refusal_that_a_deploy_may_end_says_so_unless_it_took_a_read`.

The same fix covers `devices/brief-404-ends-a-proxied-query-for-good`, which a model's test of the client on devices found at `37179653`.
