# An undone edit makes a row vanish until it is confirmed

A model's review of the clients and connectors at `ccd6d130` found this. Its script is [`browsers/undone-edit-makes-a-row-vanish-until-it-is-confirmed`](../../tests/known-issues/browsers/undone-edit-makes-a-row-vanish-until-it-is-confirmed.mjs).

## How it shows

One write moves a row out of a filtered list, and the next moves it back. The row vanishes when the first is confirmed, and returns with the second (P49).

## Cause

The first write's result takes the row out of every query, and `writes/draft.ts` ignores an update of a row that no query holds.

Open.
