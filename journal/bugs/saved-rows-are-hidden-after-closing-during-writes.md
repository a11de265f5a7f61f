# Saved rows were hidden after an app closed during writes

A model's test of the client on devices at `37179653` found this. Its script is `devices/saved-rows-are-hidden-after-closing-during-writes`.

## How it showed

An app was closed while a batch of writes was being applied. At the next start offline, every query stayed `loading`.

## Cause

The floor, below which rows are hidden, waited for the rows to be saved only if a whole record was to be removed. And the floor that was then written could be newer than those rows.

## Fix

A floor is written only after the rows that were shown when it was raised. A client that closes writes none.

## Cost and limits

None.

## Tests

They are in `clients/typescript/test`. `outbox.test.ts`: "saved rows are shown offline after a crash amid a batch of writes".
