# A guessed time was NaN if times were numbers

A model's review of the clients and connectors at `abec9e5b` found this. Script: `guesses/guessed-time-is-nan-if-times-are-numbers`.

## How it showed

With `parsers: { timestamptz: Date.parse }`, a guessed time showed as NaN until it was confirmed, and `onError` heard nothing. A parser that gives cents showed a hundred times the guess.

## Cause

A guess's value is printed as text, which each query parses again. Nothing checked that the same value came back.

## Fix

A number in a column of times is printed as milliseconds, if the app has a parser for it. `checkParsing` then fails any guess whose value the app's parser turns into NaN, or changes each time that it is printed and parsed. By reading, that includes [the parser of a third zone](guess-shifts-a-local-time.md#limits).

Two other fixes were rejected by reading:

- **Keep the value beside its text.** The row would look right, but filters, orders and sums use the text, which would still be wrong.
- **Require the very same value back.** That would fail guesses that work today, under a parser that rounds, or adds defaults to JSON.

## Cost

Such a guess shows nothing until it is confirmed, and `onError` says to give Postgres's text. A string is always taken for that text, so a parser from one string to another is checked only for throwing.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "a guessed value comes back from the app's parser as it was given, or else the guess fails".
