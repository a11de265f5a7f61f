# A write took an organization that its tab had not shown

A model's test of the client on devices at `37179653` found this. Its script is `devices/write-takes-an-organization-that-its-tab-has-not-shown`.

## How it showed

Another tab switched organization by a page load. Within 3 s, a user wrote in a tab that still showed the former one. The write was applied in the new one.

## Cause

`run` found the new token itself, and compared it with what had been shown only during a `refresh()`.

## Fix

If the two differ, the write belongs to the organization that was shown, and waits for its token. Dropping it would have dropped every write of an app whose tokens all differ.

## Cost and limits

An app that switches and writes at once, without the `await client.refresh()` that the manual asks for, has that write held for the former organization.

## Test

In `clients/typescript/test/outbox.test.ts`: "a write is for the organization that was shown, although another tab has just switched".
