# A row that is pushed out of a window loses its later guess

This is open. A model's fuzzer of guesses at `a105ae6d` saw it, and another model showed it. Its script is `guesses-between-confirmations`.

## How it showed

One write pushed a row out of a window, and the next moved that row into another list. It left that list again between the two confirmations (P49).

## Cause

No query holds the row then, and a draft hands on only the rows that applied writes have touched.

## What was tried

The draft also handed on the rows that pending writes touch. The row stayed, but it was then still shown after somebody had deleted it, since the engine says nothing of a row that no query holds. That is worse, so it was taken back.

## Test

In `clients/typescript/test/live/guesses.test.ts`, expected to fail: "a row that one write pushes out of a window is still guessed by the next".
