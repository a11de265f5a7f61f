# Cheaper writes, polls and connections

This follows [what a busy link costs](busy-links.md). Every figure is from a 32-core VM at a load of 80 to 140, so it counts CPU time or memory and no latency. Each is one run unless it says otherwise. "Before" is `40393311`.

## The problem

Kestrel's standard mix had gone from 6.7 cores to 8.3, and must reach 3.5. At an eighth of its size, with two edges and two serve nodes, a profile divided an edge's 44 µs for a delivery like this:

| | share |
|---|--:|
| `send`, of which three tenths wakes the reader over loopback | 41% |
| long polls, which are a tenth of the deliveries, with their orders and answers on the link | about 30% |
| HTTP/2 under the link, apart from its system calls | 7% |
| finding the socket and framing the chunk | 7% |

The floor is the `send`: 17 µs here, where each write finds its socket cold and its reader asleep, and 9 in a loop over warm ones. At 100,000 deliveries a second that is 1.7 cores. NATS, the producer and the stores take about 1.5 more. So **3.5 cores leave next to nothing for the serve nodes, and no change of the edge can reach them over loopback.**

## What was done

| change | what it gained |
|---|---|
| [A link is a connection of its own](../crates/cluster/src/net/link.rs), with a length before each message. HTTP/2 woke two more tasks at each end, and encoded each message again. | These two were measured together, at an eighth of the standard mix. The edges went from 0.55 core to 0.46, and the serve nodes from 1.33 to 1.02. `4bf6f264` took 0.60 and 0.62. HTTP/2 had been 7% of an edge, and 8% of a serve node's threads that are not workers. |
| [A client's long polls share one event stream.](../crates/http/src/electric/polls.rs) | Alone, in `fan_out long-poll --edge --clients 3000`, a poll went from 46 µs on the edge and 30 on the node to 35 and 3.5. `4bf6f264` took 36 and 1.8. |
| TLS uses rustls's unbuffered interface, so an idle connection has no buffer. | With 12,000 WebSockets an edge went from 12.3 KiB for each to 8.3. |
| An edge may have huge pages. | A delivery took 18.0 and 19.0 µs with them, and 20.5 and 19.0 without, in turn. A connection takes 0.5 KiB more. The gain is within the noise, and we kept it on the evidence of [the serve nodes](with-postgres.md). |
| One process has one link, and other threads help only with a turn of 128 writes or more. Each thread had had its own, so a commit for 20 clients woke them all. | With 6,000 WebSockets over TLS in teams of 20, at 1,000 commits a second, a delivery went from 62 µs to 59. `4bf6f264` took 58. A connection and its own subscription went from 23.1 KiB to 18.5, against 19.0. |
| The codec remembers only texts of 1 KiB or more between messages. | Not measured alone. |
| A node [gathers for up to 6 ms](../crates/http/src/link/pace.rs) as its workers get busy, and for 4 ms if it has 32 edges. New queries, and credit that nothing waits for, are gathered for 8 ms. | Not measured alone. A message costs its two ends about 50 µs, and a link sent up to 500 a second each way. |
| After it has let other tasks run, the loop of writes goes on for as long as they did. An edge writes a silent worker's heartbeat without waking the connection's task, after 4.3 to 4.5 s and not 4.5 to 5. | Both are for an edge whose queue of tasks is long. Neither was measured under overload. |
| An edge with TLS has four threads and not two. A handshake's tickets and the upgrade's answer go with the first frame. | At a tenth of `screens`, a killed edge's clients were current after 1.1 s, where it had been 2.3. Other changes lay between those runs. With 14,000 clients on one edge, four threads took 0.52 and 0.58 core, and two took 0.50. |

On an idle machine, `9e18d8ca` ran the standard mix at full size on 5.9 cores, of which the edges had 2.8 where they had had 4.3. It has all of these but the longer gathering and the shorter jitter, and others' work on the log.

### Why the polls are safe

[We had not built this](busy-links.md#what-is-left), since a worker that guessed the next poll could guess a token's term or a handle wrongly. Now nobody guesses. The second poll that comes to one node is sent as an ordinary request for an event stream, with its own warrant, and the side with the socket rewrites the events as an array. A later poll is authorised as before, and takes that stream only if it has the same shape, holder, handle and offset, would not prolong the handle, and expires no sooner. So a client is sent nothing that its event stream would not have been.

The streams are found by handle and offset, and not by connection, so they also work over HTTP/2 and behind a proxy. A client that a load balancer sends to another edge each time costs what it did.

## What we chose not to build

- **Idle checkpoints from the edge, or from a sweep of the worker.** We had put heartbeats at 3 cores in `screens`, by multiplying the idle cost of a quarter by four. A profile of the idle phase at a tenth shows that most of that is fixed, or is the waking of threads and links that a loaded node has awake anyway. A heartbeat's own cost is 12 µs on its worker and 28 on the edge, which must make the write in any design. A sweep would save about 10 µs for each of 25,000 a second, which is 2% of the engine. Repeating an old checkpoint would save no more, and would call a client current while a locked table holds it up.
- **A longer period.** The manual promises 4 s, and a client that leaves a silent machine after 6 s has only 2 s left of its limit. But the period was shortened at random by up to a quarter, and is now by a sixteenth, which leaves a tenth fewer heartbeats.
- **One message for each edge and crowd.** A relay already frames once, and a text crosses once. What is left for each client is about 4 µs on the node, or 0.4 core at full size. Without affinity few of a subscription's clients share an edge, so a fleet would gain little. A crowd of channels still costs its node 5 µs for each, where `4bf6f264` took 0.8.
- **Reading the next poll without hyper, and without authorising it again.** That is 14% of an edge in the standard mix. It would help only callers that have the secret and a connection each, which describes Kestrel and few deployments.

## What went wrong

- A new event stream sends no head while its subscription is held up, so a poll that waited for one never got its 503. An existing test found that. A poll now waits a quarter of its time for the stream to begin.
- With 4,000 clients the unbuffered TLS seemed to cost memory, 15.4 KiB against 13.9. Huge pages and two more threads take about 20 MB for each edge, which hid the gain.

## What is left

- In one process a delivery is far from half of Centrifugo's cost. Its `send` is 30%, its worker 27%, and most of the rest is paid for each commit.
- A long poll still costs an edge twice what an event does, in parsing and authorising its request.
- An opened query costs an edge about 240 µs. Authorising and recording it is 65, the rest of its task 60, waking threads 55, and the link 45. Authorising takes half as long when twelve queries come together, so much of this is cold caches.
- An edge's fixed bytes for a connection with TLS are about 8 KiB. The rest is its queries and its user.
- The simulation's long polls never reach a stream: its counter stayed at zero in 60 seeds each of `screens`, `users` and `faults`. The protocol's tests and Kestrel cover them, and in one run of Kestrel with two kills 53,799 were answered so, exactly.
