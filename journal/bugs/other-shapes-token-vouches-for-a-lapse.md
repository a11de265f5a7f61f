# Another shape's token vouches for a lapse

**Open.** A model's review of the core at `a105ae6d` found this. Its script is [`engine/other-shapes-token-vouches-for-a-lapse`](../../tests/known-issues/engine/other-shapes-token-vouches-for-a-lapse.mjs).

## How it shows

Two shapes of different tables have the filter `org = $1`, and one requires a role. While a user lacks that role, they send its shape's handle to the other shape, once with each token. Each request gets a 409. When they have the role again, they are sent a row that existed only meanwhile. The script passes on `ccd6d130`.

## Cause

A node [remembers the tokens that a stream has shown](lock-is-taken-for-a-lapse-of-access.md). `Holder::recalling` notes one if the handle's signature is right, before the handle is compared with the request's query. The signature's key depends on the filter and its values, but not on the table, the columns or the name. The stream's id should have those too.
