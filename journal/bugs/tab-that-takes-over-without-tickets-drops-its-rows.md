# A tab that took over without tickets dropped its rows

A model's test of the clients and connectors at `e2cbe868` found this. Its script is `clients/tab-that-takes-over-without-tickets-drops-its-rows`.

## How it showed

The leading tab closed while the app's proxy gave 502s for 8 s. The other tab emptied its query through that proxy, and later downloaded it again.

## Cause

The new leader had no ticket. After three quick resumes the other queries went on without that one.

## Fix

The client waits for a ticket through 20 resumes. After that the query [catches up from its cursor](passing-refusals-make-the-client-drop-its-saved-rows.md). Sharing tickets between tabs would not have helped a reload.

## Cost and limits

The other queries are `behind` meanwhile, for about 20 s, or about a minute if the proxy hangs.

## Tests

They are in `clients/typescript/test`. `saving.test.ts`: "a saved query keeps its rows while its proxy is down for 8 s".
