# A handler's error was misjudged

## How it showed

A model found it in a second reading of [the new outbox](../outbox.md#second-reading), which caused it. Its script is `second-reading/handlers-error-is-misjudged`.

An error of another service with the code 20503 refused a write for good, where `e2cbe868` tried again. Also, as in that build, a value that `ltree` or `hstore` could not parse blocked all later writes.

## Cause

`applyWrite` took more classes of SQLSTATE for final, without checking that the error was Postgres's. And those types report a bad value as a syntax error, which was taken for a mistake in the handler's SQL.

## Fix

An error with no severity refuses a write only with a code that did so before. An error in parsing a statement's parameter refuses it, unless its class is that of a passing fault.

## Cost

The parameter is recognised by the English text of the error's context. Another service's code of five digits that begins with 22 or 23 still refuses a write, and the app is told.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "a value that its type cannot parse refuses a write, and another service's error code does not".
