# Another shape's token vouched for a lapse

A model's review of the core at `a105ae6d` found this. Its script is `engine/other-shapes-token-vouches-for-a-lapse`. It was never released.

## How it shows

Two shapes of different tables have the filter `org = $1`, and one requires a role. While a user lacks that role, they send its shape's handle to the other shape, once with each token. Each request gets a 409. When they have the role again, they are sent a row that existed only meanwhile. The script passes on `ccd6d130`.

## Cause

A node [remembers the tokens that a stream has shown](lock-is-taken-for-a-lapse-of-access.md). `Holder::recalling` notes one if the handle's signature is right, before the handle is compared with the request's query. The signature's key depends on the filter and its values, but not on the table, the columns or the name.

## Fix

A stream's id now has a secret hash of the request's whole shape, with its name. So a request for another shape notes its token under another id, by any protocol. The signature's key is the same, and nobody refetches.

## Cost

One more hash of the shape for each request. A request to grow a window no longer benefits from tokens that only the smaller one's failed requests have shown.

## Test

`a_token_that_is_shown_to_another_shape_vouches_for_nothing`, in [`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs).

## Second reading

A reading of the seals, growth and the record of terms found no other way into a lapse. The script passes.
