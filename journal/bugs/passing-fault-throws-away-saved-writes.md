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

## Faults that lasted a little longer

A model's review of saved writes at `abec9e5b` lost a write to a firewall's 403 in 9 s (`outbox/firewalls-passing-403-throws-away-a-saved-write`), and twenty to a partition that was missing for 5 s (`outbox/missing-partition-throws-away-saved-writes`). Twelve 4xx answers counted as a refusal, and so did every error of the classes 22 and 23. A new `NOT NULL` column, a late enum label and a sequence that had run out or was behind did the same.

[One rule](../one-rule-for-writes.md) now holds all of these. A policy, a plain `RAISE` and a bare 4xx no longer refuse a write, so an app that relied on those must throw a `Refusal`, or let its user cancel. A `Refusal` from a second copy of the package, which was retried for ever, is now known by its name.

The tests are "a gateway's 403 holds a write if it lasts" in `clients/typescript/test/outbox.test.ts`, and the first three in `clients/typescript/test/live/delivery.test.ts`.

## That rule held values that no deploy would mend

A model's review of the fixes to saved writes entered a price of 123456 for a `numeric(6, 2)` (`clientcheck/too-large-a-price-blocks-all-later-writes`). The write was held, and all later ones waited, although the manual says that it is refused. A value counted as the write's own only if the error quoted it, or named a parameter that equalled it. An overflow does neither. Nor does a NUL, or half of an emoji, once the handler has trimmed its text or put it in JSON, or a `null` for a `NOT NULL` domain.

`writes/verdicts.ts` now looks for each of these among the write's arguments. A number must also be among the statement's values. An error about a value that the handler has computed still holds the write, such as an invalid `Date`, a range whose ends are swapped, or a cast from one integer type to a smaller.

The tests are the first two in `clients/typescript/test/live/delivery.test.ts`.
