# Calls between nodes: HTTP/2, on two connections

**The problem.** A serve node's reads, a store node's fills and a new node's shard copies all cross the network. A
move's read is small and holds up live clients. A first sync or a copy is megabytes and can wait. A peer can be
paused, which TCP does not notice, and a read can rightly take 30 s, so a timeout cannot tell the two apart.

**Options.**

| | |
|---|---|
| NATS request and reply | No listener to run, but every page would cross a NATS server, in pieces of 1 MB, on the connection that carries the log. Not built. |
| Our own framing | It needs flow control per call, cancelling and pings, which is HTTP/2 again. Not built. |
| gRPC | HTTP/2 and a second schema for types that already derive `serde`. Not built. |
| hyper's HTTP/2 with postcard frames | Chosen. The binary has hyper anyway, and the calling and answering sides are under 200 lines together. |

**One connection or two.** HTTP/2 interleaves calls, but a small reply still waits behind whatever is already in
the socket. `what_a_call_costs` in `crates/cluster/tests/cluster/network.rs` makes one small call after another while
four endless fills run. Three runs of 3 s, release build, loopback, both ends in one process on four threads, on a
shared machine at a load of about 20 of 32 cores:

| fills are on | their rate, GB/s | the call's median, ms | its p99, ms |
|---|--:|--:|--:|
| nothing | | 0.10, 0.08, 0.18 | 0.34, 0.24, 0.39 |
| the same connection | 1.7, 1.0, 2.0 | 5.6, 7.8, 5.5 | 20, 22, 10 |
| another connection | 1.7, 1.9, 3.0 | 0.20, 0.20, 0.16 | 4.9, 2.9, 0.48 |

The wait is about the four fills' windows, 8 MB, over the link's rate. On a link of 100 MB/s that would be 80 ms
(by arithmetic, not measured). So each peer gets two connections, opened on first use. With 64 calls at a time, one
connection carried 33,000, 32,000 and 50,000 calls/s.

**Noticing a paused peer.** A connection with calls outstanding pings after 150 ms of silence, and fails them all if
the answer takes 600 ms, or 3 s on the bulk connection. An idle one is pinged only by the answering side, every 4 s.

**Authentication** happens once, before HTTP/2 starts: both sides send a nonce and then a keyed hash of both. A bearer
token in a header would have been shorter, but it shows the secret to whoever answers at that address.
The two directions hash different labels, so an impostor cannot send the caller its own proof back.

**Fuzzing.** `SV_FUZZ_INPUTS=20000000` ran 20 million mutated messages through the request, reply and announcement
decoders in 15 s. 9.0 million still decoded, and none panicked. It is mutation without coverage feedback.
