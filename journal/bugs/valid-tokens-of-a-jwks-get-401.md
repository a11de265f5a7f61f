# Tokens with ES512 or `Ed25519` got a 401

Found by a model's review of the engine's assumptions at `e2cbe868`, with `assumptions/valid-tokens-of-a-jwks-get-401`. Its other half was [a key that is rotated without a new id](rotated-key-without-an-id-is-not-fetched.md).

## Cause

`jsonwebtoken` 12, the newest, knows neither ES512 nor the name `Ed25519` of RFC 9864, and has no way to add an algorithm.

## Fix

The engine calls AWS-LC itself, which is what `jsonwebtoken` did for it. `signatures.rs` has one table of the algorithms that each kind of key verifies. The issuer, the audience and `nbf` are checked beside the expiry, by the same rules as before.

We read the sources of the other libraries for tokens, and none would do.

| library | obstacle |
|---|---|
| `josekit` 0.11, `jwtk` 0.5 | They know `Ed25519` only as a curve. `josekit` also turns on `preserve_order` in `serde_json`, for the whole program. |
| `jwt-simple` 0.15 | It has no ES512. |
| `jose-rs` 0.10 | It has both, but turns on `arbitrary_precision` in `serde_json`, and needs a release candidate of `rsa`. |
| `jwt-compact` 0.9 | It takes new algorithms, but checks neither issuer nor audience, so we would write nearly as much. |

## Cost

About 130 lines of our own now split a token and check its claims. A token with any `crit` header is refused, where one that listed only `b64` used to pass.

## Tests

`attacks/algorithms.rs` in the protocol tests signs with all 14 algorithms, and forges a token for each published key in four ways. The other tests still sign with `jsonwebtoken`, which checks us against a second implementation.

## Second reading

No token passed with a wrong algorithm, key, issuer, audience or time. [Some ambiguous ones did](ambiguous-tokens-pass.md), and are refused again.
