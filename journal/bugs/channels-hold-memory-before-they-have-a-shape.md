# A channel held memory that nobody was charged for, or was cut off for memory that it did not need

## How it showed

- `access/stranger-holds-memory-with-compressed-frames`: 880 MiB under a bound of 64.
- `access/one-user-fills-memory-with-unopened-channels`: gigabytes of refusals, on connections that had authenticated.
- `access/wrong-secrets-cut-off-large-post-channels`: an honest POST was closed while its secret waited to be checked.

## Cause

An anonymous connection was charged for the bytes that it sent, and not for what they inflated and parsed to. One that had authenticated was charged for nothing, although a channel counts towards a user's limits only through its shapes.
And while a secret waited, hyper read far ahead in the body, all of which was charged.

## Fix

- A compressed frame is charged as if it had come plain, and a frame that parses to more than that is charged the rest.
- Each POST is an anonymous caller of its own until a shape is authorised. It shares `--anonymous-bytes`, and the oldest gets a 503. If its first frame has no such shape, it is answered at once.
- A channel with no shapes is closed once 16 KiB of refusals are waiting.
- An anonymous connection is read 4 KiB at a time, and over HTTP/2 not at all while a frame is carried out.

## Cost

A client whose first 70 or so shapes are all refused gets a 429 or a close, and must try again.

## Tests

`attacks::hoarding`, the first three.

## Second reading

Honest POSTs were still cut off: over TLS with frames of 32 KB, and over HTTP/2 with 72 KiB. And the fix gave a 503 to a large one on a connection that had authenticated, as a proxy's has. Now TLS too is read 4 KiB at a time, a body is charged once and a frame at a time, and HTTP/2 stops reading as soon as some has come (`attacks::large_frames`).
A POST with 150 expired tokens got the new 429, after which a stream of our package failed with a 401. The package now renews its tokens and resumes.
One good shape before 2,900 refused ones, on 2,540 streams, took 128 MiB: the good shape counts towards `requests_per_user`, and no refusal that was tried quotes its request.
A third reader read these mends and found no fault. The refund for a body is never more than its reads were charged, with or without TLS.
