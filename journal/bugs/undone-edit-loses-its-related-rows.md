# An undone edit loses its related rows (open)

A model's review of the clients and connectors at `a105ae6d` found this. Its script is [`pages/undone-edit-loses-its-related-rows`](../../tests/known-issues/pages/undone-edit-loses-its-related-rows.mjs).

## How it shows

One write moves a row out of a list with an `include`, and the next moves it back. Between their confirmations its `one` relations are null, and its others are empty (P49, P59). In random tests, a row that an earlier write pushed out of a window also lost its later guess.

## Cause

[The fix for an undone edit](undone-edit-makes-a-row-vanish-until-it-is-confirmed.md) hands on only the rows that the applied writes' guesses have touched.

Open.
