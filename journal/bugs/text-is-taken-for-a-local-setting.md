# A text in a handler's statement was taken for a local setting

A model's reading of [the fix for `SET LOCAL`](set-local-outlasts-a-handlers-commit.md) found this, with the real Kysely, Knex and Drizzle. Its script is `text-is-taken-for-a-local-setting`. Plain use of all three worked.

The fix below has been replaced, with its tests: [a handler may now send nothing after its own `COMMIT`](deferred-trigger-misses-a-local-setting.md#fix).

## How it showed

- A quoted text such as `'how do I set local data_directory'` had the write read that setting. Under a role that may not, the write failed at every try, and later writes waited (P52).
- `set_config('app.x', coalesce($1, $2), true)` outlasted its transaction, and `set_config('app.x', json_build_object('admin', true)::text, false)` ended with it (P60).

## Cause

`writes/locals.ts` matched patterns against the whole text, strings and comments included, and took the first `, true)` or `, $2)` for the end of a call.

## Fix

It reads the tokens that `writes/nesting.ts` reads, and counts brackets. The body of a `DO` is read as statements. A statement that has `local` or `set_config` in it is split into tokens twice.

## Tests

In `clients/typescript/test/live/guesses.test.ts`: "a statement's strings, comments and inner calls are not taken for local settings", and four more cases in the test before it.

## Second reading

With Kysely, Knex and Drizzle, the API printed no warning of node-postgres about queued queries. By reading, a setting is no longer seen in a `DO` that names its `LANGUAGE` first, or in the text of an `EXECUTE`. It then outlasts the handler's own transaction, as a function's does.
