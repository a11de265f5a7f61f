# Signed tokens that can be read in two ways passed

A second model's reading of [the engine's own check of tokens](valid-tokens-of-a-jwks-get-401.md) found it, with `token-table`. That sends about 200 tokens to a build, and its answers were compared with those of `e2cbe868`. It was in no release.

- **How it showed.** Three kinds of token used to get a 401, and now passed. One has `"b64": false` in its header. One has `sub`, `iss`, `aud` or `exp` twice, and the last one counted. One has a list of issuers or audiences that holds something other than text. Each needed the issuer's signature.
- **Cause.** `jsonwebtoken` refused these, and the code that replaced it did not.
- **Fix.** They are refused again. A new token's payload is now parsed twice.
- **What still differs.** A signed token passes if its `typ` is no text, its header is an array, its `nbf` is negative or its `exp` is above 2^64. So does one whose published key has a number as its id. None of these changes whom a token is for.
- **Test.** `a_signed_token_that_can_be_read_in_two_ways_is_refused` in the protocol tests.
