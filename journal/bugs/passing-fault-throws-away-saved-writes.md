# A passing fault threw away saved writes

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/passing-fault-throws-away-saved-writes`.

Twenty saved writes were refused for good in the 3 s in which a gateway answered 403, or a `GRANT` was late.

## Cause

The client took any other 4xx for the API's verdict, and `applyWrite` took a missing privilege for a policy's, since both are 42501.

## Fix

A 4xx refuses a write at once only if its body has a `refusal`, and otherwise after 12 in a row. Never counting the others would have blocked the queue of an API that follows the earlier steps, or that answers 413. A 42501 refuses only if a policy or a `RAISE` gave it.

## Cost

Each refusal without that field takes about 9 s.

## Test

In `clients/typescript/test/outbox.test.ts`: "a 403 with no `refusal` refuses a write only if it lasts".
