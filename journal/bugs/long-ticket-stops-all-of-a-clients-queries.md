# A long ticket stopped all of a client's queries

A model's test of the clients and connectors at `e2cbe868` found this. Its script is `clients/long-ticket-stops-all-of-a-clients-queries`.

## How it showed

A proxy's query grew to 1,500 uuids. All of that client's queries then stayed `behind`, with no error.

## Cause

A ticket has its whole query in base64, and this one was longer than a channel's frame. The node closed every channel that brought it.

## Fix

The engine issues no ticket that a frame cannot hold. The request gets a 400 with advice, which ends only that query.

## Cost and limits

A proxied query can have 52 KiB. Node's `fetch` takes only 16 KiB of headers, so there a query of over about 11 KiB stays `loading` with that error, unless Node has `--max-http-header-size`. It holds up no other.

## Test

`crates/sharedview/tests/protocol/long_headers.rs`: `no_ticket_is_too_long_for_a_frame`.
