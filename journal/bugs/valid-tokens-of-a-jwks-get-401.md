# Tokens with ES512 or `Ed25519` get a 401 (open)

Found by a model's review of the engine's assumptions at `e2cbe868`. Its script, [`assumptions/valid-tokens-of-a-jwks-get-401`](../../tests/known-issues/assumptions/valid-tokens-of-a-jwks-get-401.mjs), is expected to fail. Its other half, [a key that is rotated without a new id](rotated-key-without-an-id-is-not-fetched.md), is fixed.

## Cause

`jsonwebtoken` 12, the newest, knows neither ES512 nor the name `Ed25519` of RFC 9864. It has no way to add an algorithm. ES256, ES384 and `EdDSA` work.

## What was weighed

| option | verdict |
|---|---|
| `jwtk` 0.5 | It knows `Ed25519` only as a curve. |
| `josekit`, `jwt-simple`, `jose-rs` | By default each brings a second library of cryptography. None was tried. |
| `jwt-compact` | It takes new algorithms, but is a beta. |
| Check signatures and claims ourselves | It would put our own code between every token and the rows, to end a refusal. |

No fix was built.
