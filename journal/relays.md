# Relays: frame once, and write in a loop

## The problem

A delivery to an event stream took 17 µs, where a bare `send` takes 8 to 9. In a profile 41% was outside the kernel, and almost none of that was framing (0.5%). It was spread over polling: the task, three boxed futures, the socket's readiness,
a timer, the notice of draining and the tail. We read that as cache misses, since each of 10,000 connections is cold when it wakes. We did not count the misses.

## Options

| | |
|---|---|
| Keep the framed text in the tail | Framing was not the cost. Not built. |
| Poll the timer, the socket and the notice only when they have fired | They were 8% of the profile together. Not built. |
| Write from the thread that appends to the tail | It would put thousands of writes in the engine's queue. Not built. |
| Move the whole stream into a loop for good | Heartbeats, expiry, changes of path, long rows and full sockets would each be written twice, since HTTP/2 and catching up need the old code. Not built. |
| **A relay that does only the usual case** | Chosen. |

A relay is a task with a feed of its own, and seats for 64 streams. A stream takes one when it is up to date, and lends its socket. For anything unusual the relay wakes it, and it goes on with its own feed. A stream also leaves at each
heartbeat. So the relay has one rule to get right: it writes only to a stream that lacks all the events of the chunk.

The seats are limited because a stream that leaves waits for the relay's lock, and because several threads should share a large audience.

## Result

`cargo bench -p sharedview --bench fan_out -- --rounds 50 --subscriptions N gzip`, with 10,000 clients on 14 cores of their own, beside a busy machine. One run each, without LTO. The bare loop took 7.9 µs.
The figures include the engine's own work for each subscription.

| clients of a query | µs a delivery, `c4532aff` | with relays | KiB a client | with relays |
|---|--:|--:|--:|--:|
| 10,000 | 16.8 | 10.9 | 3.9 | 3.8 |
| 10,000, with TLS | 20.3 | 13.3 | 11.3 | 11.5 |
| 4 | 17.6 | 13.6 | 5.0 | 5.6 |
| 1 | 20.2 | 18.3 | 8.9 | 10.0 |

A lone client would pay a kilobyte for a tenth of a delivery, so it has no relay.

## What is left

With four clients to a query, `c4532aff` took 19.4 µs on a WebSocket, 22.9 with TLS, and 50.7 for a long poll. Relays change none of those, nor HTTP/2, whose library owns the socket.

- **Channels.** A checkpoint is a position of all the channel's shapes. A relay could write one if none of the others has had an event and their lanes have passed it, which costs a seat for each shape.
- **Long polls.** 17 µs of each is the kernel's. The rest is a new request, parsed and admitted in cold memory, with no function over 5%.
- **Heartbeats of idle channels** are as they were.

Under the small reproducer of the rough mix, two edges still took 2.3 to 2.6 cores for about 108,000 deliveries a second, or 21 to 24 µs each. 55% of that was the kernel's. Its queries have under three clients each, and a fifth of its deliveries are long polls or channels.

## Second reading

A model that had not written it found no bug, by reading alone. Its wrong guesses:

- **A gap or a duplicate at a seat.** A stream sits only if it has all that the relay has written, and is dismissed if it has part of a chunk.
- **An `up-to-date` before a subset's position, or gzip with no header.** A stream sits only after it has sent an `up-to-date` itself.
- **A plain body that is labelled as gzip.** A live request cannot begin a stream, so its body is always events.
- **A second write to a full socket, or bytes left in TLS's buffer.** Either dismisses the stream, which flushes before it sits again.
- **A panic in `into_transport`.** The relay's share of the connection is in the seat, and is dropped with the body.
