# A wide table never loaded under Node

A model's review of the admitted limits at `e2cbe868` found this. Its script is `admitted/wide-table-never-loads-under-node`.

## How it showed

A query of 250 columns stayed `loading` for ever.

## Cause

The header `electric-schema` was over the 16 KiB that Node's `fetch` takes.

## Fix

After any failed request, a query adds `schema_in_body=true`. The engine then moves a schema of over 2 KiB into the body. Older engines ignore the parameter, and other clients never send it. The client does not look at why the request failed, since a gateway reports the same trouble as a 502.

## Cost and limits

Such a query's first request is wasted. An app's proxy must pass the parameter on.

## Tests

`crates/sharedview/tests/protocol/long_headers.rs`, and in `clients/typescript/test/live/values.test.ts`: "a table whose schema is too long for Node's headers loads".

## Second reading

An engine of `e2cbe868` ignores `schema_in_body`. A proxied query whose first request had failed loaded from one.
