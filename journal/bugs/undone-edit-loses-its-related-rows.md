# An undone edit lost its related rows

A model's review of the clients at `a105ae6d` found this. Its script is `pages/undone-edit-loses-its-related-rows`.

## How it showed

One write moved a row out of a list with `include`, and the next moved it back. Between the two confirmations, its relations were null or empty (P49, P59).

## Cause

The related rows left with their parent, and [only rows that a guess had touched](undone-edit-makes-a-row-vanish-until-it-is-confirmed.md) were handed to the next draft.

## Fix

A draft also hands on the related rows of the rows that it touches, at every depth. They count only while the engine sends no parent with that link.

## Cost and limits

Each draft reads the relations' rows once more. Until the second write is settled, those rows are as the engine last sent them, less any that the first write touched.

A row that another row pushes out of a window is held by no query, so its own pending guess does nothing, as the manual says. That was left as it is.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "a row that one write moves out of a list and the next moves back keeps its related rows".
