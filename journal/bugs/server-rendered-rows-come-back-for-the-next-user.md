# A server's rows came back for the next user

A model's review of the client's adapters at `e2cbe868` found this. Its script is `apps/server-rendered-rows-come-back-for-the-next-user`.

## How it showed

Ada signed out, and Ben signed in with a new client. The provider still had the page's `initial`, and showed him her rows until his token came.

## Cause

Every new client resumed from `initial`, although nothing was hydrating and its user was not yet known.

## Fix

A client resumes at once only while React hydrates, when the rows are on the screen anyway. Otherwise it waits for its token, and resumes only if the user and the claims match [its label](pglite-shows-the-former-organisation-after-a-reload.md). A page that is shown under other claims goes after 8 s.

## Cost and limits

A client that has no token and does not hydrate downloads its rows.

## Tests

They are in `clients/typescript/test`. `live/react.test.ts`: "the next user's client is not given the rows with which the page was rendered".
