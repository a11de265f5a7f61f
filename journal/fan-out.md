# Fan-out: what a delivery and an idle client cost

**Problem.** Nearly all the engine's work is sending one small message to many sockets, most of which are idle most of the time. The targets were 80% of the
deliveries a core that an empty hyper server makes, and 20 KiB for an idle connection, also after a large first sync on it.

**How it was measured.** `cargo bench -p sharedview --bench fan_out -- 10000 40`: 10,000 clients on loopback, and 40 rounds in which one change reaches them all.
CPU and resident memory are the server process's own. The engine's include all three roles and a real Postgres feeding them, and each of its clients first takes a
250 KB sync on the same connection. **The machine was very busy** (32 cores, load average 75 to 145), and variants ran two or three at a time. Memory repeats well. CPU
moves by 15% or more between runs, so small differences below mean little. Each cell gives three runs.

## Result

| | KiB a client | µs a delivery |
|---|---|---|
| a bare loop over sockets, one thread | 0.0 | 6.5, 6.9, 6.8 |
| an empty hyper SSE server, four threads | 10.4 | 14.8, 13.4, 11.9 |
| **the engine, SSE** | 6.6, 6.4, 6.7 | 12.5, 11.2, 12.0 |
| **the engine, long poll** | 8.4, 8.0, 7.9 | 27.1, 22.3, 23.8 |

On SSE that is 99 to 120% of the empty server's deliveries a core, and 52 to 62% of the bare loop's. In a profile two thirds of the time was the kernel's. The rest was
spread thin over polling and waking, with no function above 5%, and encoding did not appear: a row is encoded once, and each client gets one copy and one `send`.

One run each, with Node clients and no first sync: 5.8 KiB for an SSE stream on HTTP/2 (80 connections of 100), and 11.7 KiB for one on TLS and HTTP/1.1 (4,000).

## Who writes a live response

| | SSE, KiB | long poll, KiB | SSE, µs | long poll, µs |
|---|---|---|---|---|
| hyper | 26.0, 26.9, 26.2 | 29.9, 29.9, 29.9 | 15.0, 15.1, 12.3 | 36.1, 30.7, 30.5 |
| we do, and hand the socket straight back (69809fb) | 7.0, 7.1, 6.8 | 18.6, 16.6, 13.7 | 13.7, 12.8, 12.9 | 33.1, 32.9, 31.9 |
| **we do, and hand it back when the next request comes** (5b5ee0d) | 6.6, 6.4, 6.7 | 8.4, 8.0, 7.9 | as above | as above |

The first row is the second with the hand-over in `connection/http1.rs` switched off. Long polls were that way until 69809fb.

The wrong guess was that an idle hyper connection costs the 10 KiB that an empty server shows. It allocates 16 KiB of buffers, and our reading is that the empty server
touches only part of them, while in a working engine they land on pages that first syncs have already dirtied. So hyper now only reads a live request. We take the socket
back, write the response in about 70 lines, and give the socket to a new hyper connection afterwards.

That still left 14 to 19 KiB for a long poll. When a change wakes a crowd, every client was in a new hyper connection at once, waiting for its next request, and the allocator
kept that peak. Waiting on the bare socket removed it.

The price is pipelining: a request that is sent behind a live one is dropped, and the response says `connection: close`.

## Timers

A stream has one timer, which is set once for each heartbeat and put back if it fires early. A socket has one only while a write is blocked. Heartbeats are spread over
the last quarter of the interval. Large bodies are encoded 64 KiB at a time, with a yield between pieces.

## Threads

At 69809fb:

| `--threads` | SSE, µs | long poll, µs | SSE, KiB |
|---|---|---|---|
| 1 | 10.7, 13.1, 11.9 | 23.8, 22.1, 27.4 | 5.3, 5.6, 5.3 |
| 4 | 13.7, 12.8, 12.9 | 33.1, 32.9, 31.9 | 7.0, 7.1, 6.8 |
| 32 | 14.1, 16.4, 12.2 | 43.2, 34.0, 35.5 | 8.2, 8.8, 8.2 |

Fewer are cheaper. But one thread would put a storm, a first sync and the log in one queue, so the default is four. Latency by thread count was not measured.

## The allocator

At 69809fb:

| | SSE, µs | long poll, µs | SSE, KiB | an idle node, MiB |
|---|---|---|---|--:|
| glibc | 14.4, 13.2, 12.8 | 32.1, 43.9, 37.4 | 4.3, 4.7, 4.5 | 14 |
| jemalloc | 13.3, 12.6, 12.8 | 29.5, 33.3, 32.2 | 4.5, 4.9, 4.3 | 16 |
| **mimalloc** | 13.7, 12.8, 12.9 | 33.1, 32.9, 31.9 | 7.0, 7.1, 6.8 | 32 |

This load cannot tell jemalloc from mimalloc by CPU, and glibc is worse on long polls. mimalloc stays because it builds with a C compiler alone. jemalloc is as good a choice, and the two have
not been compared over a long run.

mimalloc's extra memory is huge pages. Without them (e559d1a) an idle node took 16 MiB and a client 4.3 to 4.6 KiB, but all six pairs of runs cost more CPU: 15.2, 12.6 and 12.8 µs on SSE,
and 28.1, 26.4 and 26.2 for long polls, against the first table. Some of that is noise, since the bare loop was slower in those runs too. Cores are what we are short of, so they are back on.
