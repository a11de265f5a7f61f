# Postgres's certificate was not judged as libpq judges it

Found by models' reviews at `4bf6f264` and `abec9e5b`. The scripts are `public/expired-certificate-is-accepted` and `field/version-1-certificate-is-refused`.

## How it showed

With `sslmode=verify-full`, the engine accepted an expired certificate that was its own root. It refused several that `psql` accepts: one of X.509 version 1, which Postgres's manual makes, one that is marked as an authority, and one with the host's address as a DNS name.

## Cause

rustls's verifier follows the web's rules. We had patched one difference after another, and the patch for self-signed certificates skipped every check but the name's.

## Fix

[OpenSSL verifies the chain](../../crates/postgres/src/client/certificates.rs), with the purpose that it has under libpq, and security level 2. The name is matched by libpq's rules, which are libpq's own code and in no library. The handshake's signature is checked against the bare key, so the certificate's version does not matter in TLS 1.2 either.

| option | verdict |
|---|---|
| Check the dates of a pinned certificate | Not built. It is one more patch, and version 1 would need our own building of chains. |
| OpenSSL for the whole connection | Not built. The pacing of the stream goes by the size of each read, below TLS and above it, and would have to be measured again. |
| AWS-LC's verifier, which is linked in already | Not built. It has no safe binding there, and is not the code that libpq runs. |
| The system's OpenSSL | A release may need no library but glibc. |

## Cost

OpenSSL is built from source, which needs Perl and make, and adds minutes of CPU to a first build. It did not compile under the Zig of `make dist` until that was given `-mevex512`. A server's certificate that an authority has signed no longer serves as its own `sslrootcert`, which libpq refuses too. The ciphers and the kinds of key are still those of rustls.

## Tests

`a_certificate_is_trusted_just_if_libpq_trusts_it`, in [`connections.rs`](../../crates/postgres/tests/source/connections.rs), and the table of names beside the code.
