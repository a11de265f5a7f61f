# After a handler's `COMMIT`, a setting had the former request's value

## How it showed

A model's review of the fixes to saved writes found it, before it was released. Its script is `clientcheck/second-transaction-gets-the-former-requests-tenant`.

A handler's first transaction called a function that set `app.tenant` for the session. Its second inserted an invoice, which was filed under the tenant of whichever request had last used that pooled connection.

## Cause

[Ending local settings](deferred-trigger-misses-a-local-setting.md#that-fix-blocked-handlers-with-two-transactions) took every `set_config` in every function for a local one, and put its former value back. So it did if the handler itself set, for the session, a name that some function sets locally.

## Fix

Postgres does not say whether a value is local, so `writes/locals.ts` reads the call's last argument too. A name counts only if all the functions that call `set_config` with it plainly say `true`. The handler's own `SET` or `set_config(…, false)` takes a name off the list. In doubt, a value of this write lasts too long, which is less harm than one of another user's write.

## What is left

A function's plain `SET` is not read, since `UPDATE users SET role = …` looks the same. That matters only if another function sets the same name locally.

The functions' source is read before each outermost transaction. With 3,000 functions of 1.7 KB that added about 40 ms to a write, before and after this fix, in single runs on a busy machine.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "what a handler sets for the session outlasts its COMMIT, and does not become the former request's".
