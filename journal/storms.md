# Storms on the wire: compress once, for everybody

**Problem.** A project of 100 tasks given to 150,000 clients is 4.8 GB. [The first fleet](fleet.md) took 2.4 s to send it, and small messages queued
behind it for up to 3.6 s. With the clients on loopback the same storm took 0.27 s, so the cost was bytes and not the engine. Live responses had been
[left uncompressed](protocol.md#compression), since each client would compress the same rows again and keep a compressor while idle.

## Neither is needed

A gzip body is a run of deflate blocks, and a block need not refer to earlier ones. So a response keeps only its checksum and length. A transaction of 2 KiB or
more is deflated alone and remembered, and the node's other clients are sent the same blocks. Anything smaller is a stored block: a copy, a checksum and 10 bytes.

- **What is shared is found by its text,** in a map of 4 MiB, and not by the identity of rows or subscriptions. Each client still frames its own 35 KB, and hashes and
  compares it. In return no client can be given another's rows, and the serve role knows nothing of it.
- **The unit is the transaction,** since what comes before it and the `up-to-date` after it differ between clients.
- **Every piece ends in an empty block,** because Go's inflater shows nothing until it meets one.

| level | 35 KB of rows like Kestrel's | µs, the best of 300 |
|--:|--:|--:|
| 1 | 6,651 bytes | 39 |
| **2** | 5,061 | 61 |
| 3 | 4,847 | 96 |
| 6 | 4,438 | 185 |

The library had been built without its detection of processor features. With it, the checksum of those 35 KB takes 1.7 µs instead of 13.7.
