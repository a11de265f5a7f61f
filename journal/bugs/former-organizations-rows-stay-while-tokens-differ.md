# The former organization's rows stayed while each token differed

A model's review of the channels at `e2cbe868` found this. Its script is `channels/former-organizations-rows-stay-while-tokens-differ`.

## How it showed

Each token had its own nonce, and the engine was away. After a switch of organization, the former one's rows stayed for as long as the outage.

## Cause

Each change of claims began the 8 s again, and each attempt to reconnect asked for a token.

## Fix

Rows that are [in doubt](pglite-shows-the-former-organisation-after-a-reload.md) keep the deadline of the earliest change. That alone would make any outage cost such an app its rows. So claims that are known to change at each renewal do not count, and any other that has changed in two answers in a row counts only once it holds still.

## Cost and limits

A second switch with no answer in between is noticed 3 s later, unless the app calls `refresh()`.

## Tests

They are in `clients/typescript/test`. `ownership.test.ts`: "a nonce in each token neither costs the rows in an outage, nor lets another team's stay".
