# A start with `user` erases the saved rows although `token` waits

A model's review of the clients and connectors at `ccd6d130` found this. Its script is `browsers/start-with-user-erases-saved-rows-though-token-waits`.

## How it shows

`token` waits for the sign-in library, as the manual asks, and `user` names nobody meanwhile. Every reload then erases the saved rows, so one without the network shows nothing (P42).

## Cause

`device/keeper.ts` begins a session as soon as `user` has answered, even with nobody, and each session sweeps the rows of all who have no tab.

## Fix

If `user` names nobody at the start, no session begins until `token` has answered or `user` names somebody.

## Cost and limits

The rows are still erased if `user` goes on naming nobody after `token` has answered.

## Test

In `clients/typescript/test/tabs.test.ts`: "a start erases no rows while the sign-in library has yet to name the user".
