# Parameters of the database URL were ignored

## How it showed

`operations/unknown-url-parameters-switch-tls-off`. With `ssl=true`, `sslMode=verify-full` or `require_auth=scram-sha-256`, the engine sent its password in clear to a server that offered no TLS.

## Cause

The engine looked up the parameters that it knew, and never looked at the others. It also took any value of `channel_binding` but `require` for `disable`.

## Fix

`client/parameters.rs` honours `ssl`, `requiressl` and `require_auth`, ignores a list of parameters that only tune a client, and refuses every other name. It also refuses a value that it cannot honour, such as `gssencmode=require` or
a `sslcrl`, in the URL or in libpq's variable for it.

## Cost

A URL with an unknown parameter, which used to work, is refused with that parameter's name.

## Tests

`crates/postgres/tests/source/impostors.rs`.

## Second reading

The parser and the exchange of passwords were read for a way round `require_auth`, `ssl` or `channel_binding`, such as a second request to authenticate. None was found, and no new case was run.
