# A rotated key with no new id was not fetched

Found by a model's review of permissions at `e2cbe868`. Script: `permissions/rotated-key-without-an-id-is-not-fetched`.

**How it showed.** An issuer replaced its key, and gave it no `kid` or the old one. Valid tokens got a 401 for up to five minutes.

**Cause.** The JWKS was read again only if no key's id could match the token's.

**Fix.** It is read again whenever no key verifies the signature, and still at most every 2 s.

**Cost.** A token with a bad signature now waits up to 2 s for its 401, or 7 s if the issuer hangs, as one with an unknown id always did.

**Test.** The end of `published_keys_rotate_and_cannot_be_used_as_secrets`, in [`attacks.rs`](../../crates/sharedview/tests/protocol/attacks.rs). Without the fix the new key got a 401, and the replaced one a 200.

`assumptions/valid-tokens-of-a-jwks-get-401` shows this too, and still fails: the library has neither ES512 nor the name `Ed25519`.

**Second reading.** A second model read the fix, and found no fault.
