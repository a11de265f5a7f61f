# A long ticket stopped all of a client's queries

A model's test of the clients and connectors at `e2cbe868` found this. Its script is `clients/long-ticket-stops-all-of-a-clients-queries`.

## How it showed

A proxy's query grew to 1,500 uuids. All of that client's queries then stayed `behind`, with no error.

## Cause

A ticket has its whole query in base64, and this one was longer than a channel's frame. The node closed every channel that brought it.

## Fix

The engine issues no ticket that a frame cannot hold. The request gets a 400 with advice, which ends only that query.

## Cost and limits

A proxied query can have 52 KiB.

## Under Node

Node's `fetch` takes only 16 KiB of headers, so there a query of over about 11 KiB stayed `loading`. A ticket of over 1 KiB now goes in the body when the request has `schema_in_body`, as [a long schema does](wide-table-never-loads-under-node.md). The first request is wasted, and the proxy must pass that parameter on, which the manual now says.

## Tests

`crates/sharedview/tests/protocol/long_headers.rs`: `no_ticket_is_too_long_for_a_frame` and `a_long_ticket_goes_in_the_body_only_for_a_client_that_asks`. `clients/typescript/test/live/access.test.ts`: "a proxied query whose ticket is too long for Node's headers loads, and follows".
