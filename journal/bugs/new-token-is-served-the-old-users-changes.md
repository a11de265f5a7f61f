# The package answered a new token from the old token's shape

## How it showed

`access/new-token-is-served-the-old-users-changes`. After a switch of account, requests with user 2's token were given user 1's changes for up to a minute.

## Cause

The package took a request for a member's next one if its URL and place matched. It sent the request's token to the node only when the timer for renewals fired.

## Fix

A member goes on only with credentials that are known to give its shape. If a request's headers differ from the last one's, the package first makes that request over HTTP, from the member's place, and gives the member nothing meanwhile.
After a 200 it goes on. After anything else it leaves the channel, and the stream gets what HTTP gives it. That covers tokens, and any header that a proxy with tickets reads.
A JSON Web Token that differs only in `exp`, `iat` and `nbf` is not checked.

## Cost

One small request for each shape when its other claims or headers change, during which the channel waits, for at most 2 s.

## Tests

`tests/clients/package.mjs`: "another user's token…" on both transports, and "a token that is only renewed…".

## Second reading

The claims were compared after parsing, so two users whose numbers differ only beyond 2^53 were taken for one. Long numbers are now compared as written ("users whose numbers are equal as doubles…").
A cookie never reaches `fetchClient`, so a change of cookie is noticed only when the ticket is renewed.
A third reader read that mend and found no fault.
