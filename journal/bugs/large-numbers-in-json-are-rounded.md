# Large numbers in JSON are rounded

## How it showed

The default parser reads 9007199254740993 in a `jsonb` as 9007199254740992, which was known. A model that read the code of guesses found that both ways around it failed there: a guess threw on a bigint from the app's own parser, and with `raw` it quoted the JSON a second time.

## Cause

Rows are read with `JSON.parse`, and guesses were written with `JSON.stringify`.

## Fix

A guess writes a bigint with all its digits, and with `raw` takes a string for the column's text.

## What is left

The default still rounds. We wrote a parser that gives a bigint for a whole number that would be rounded. Its 200 compressed bytes took the client past its tested limit of 20 KB, so it was left out.

## Test

In `clients/typescript/test/parsing.test.ts`: "a guess keeps JSON exact, if it is raw or its parser gives bigints". "A large number in JSON keeps its digits" is expected to fail.
