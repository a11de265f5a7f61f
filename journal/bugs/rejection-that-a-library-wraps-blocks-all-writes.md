# A rejection that a library wrapped blocked all later writes

A model's review of the clients at `a105ae6d` found this with Objection. Its script is `pages/rejection-that-a-library-wraps-blocks-all-writes`.

## How it showed

A write broke a primary key. It was never refused, and later writes waited for good (P52). With Knex, a refusal showed the handler's SQL.

## Cause

Postgres's error was looked for only in the thrown error and its `cause`. Knex adds to that error's own message.

## Fix

The lent connection keeps a copy of the last failure. If that is a rejection, and the handler's error holds it at any of four levels or quotes its message, the copy refuses the write.

## Limits

An error that has neither the rejection, its message nor its code may be about something else, so the write is tried again.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "a rejection refuses a write wherever a library's error has it, and an error of the handler's own does not".
