# A write hid another organization's saved rows

A model's review of the clients and connectors at `ccd6d130` suspected this. It has no script, and was reproduced in the model of a browser.

## How it showed

Without `user`, a write in one organization left another's older saved rows `loading` after a reload offline.

## Cause

Rows are hidden below the position at which a write left the store, since they lack both it and its guess. That floor was one for the user, though only the write's own organization shows the guess.

## Fix

The floor has a level for each author's claims, and only those of the present organization count.

## Cost

The floor's record has up to 17 levels, with the claims that may name an organization. It keeps its former fields, so builds read each other's.

## Tests

In `clients/typescript/test/outbox.test.ts`: "after a write in acme, older rows of rival are behind offline".
