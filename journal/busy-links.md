# What a busy link costs

This follows [thin edges](thin-edges.md). The figures of Kestrel are single runs on an idle 32-core VM, with 16 cores for the engine. The others are from a machine at a load of 60 to 110, so they count only CPU time and memory.

## The problem

At `a417de2c` the standard mix took 11.7 cores. The edges had 4.55 of those, and the serve nodes' threads for links 2.3, which was twice what one worker on each node needed for all its queries. In a tenth of `screens`, an opened query cost an edge 690 µs, of which authorizing was 45.

`fan_out` had hidden this, since all its clients act at once. Under an even load nearly every order and every write travelled alone. A batch of orders was a call with a reply, so a long poll made two calls, and each woke threads at both ends twice.

## What was done

| change | what it gained |
|---|---|
| A link is one HTTP/2 stream in both directions. It needs no number, and no reply to a batch. | These three were measured together. The serve nodes' threads for links went from 2.3 to 1.65 cores in the standard mix. The edges went from 4.55 to 4.3 there, and from 2.2 to 1.9 in a quarter of `screens`. An opening went from 690 µs on an edge in a tenth to 226 in a quarter. Other changes lay between those runs. |
| A busy link sends [a message every 2 ms](../crates/http/src/link/pace.rs). Orders for which no client waits go with the next that one does. | |
| Orders are searched for critical fields only if some text begins with `!`. `serde_ignored` allocates for every name. | |
| A conversation is found by its slot, which also has its silence. | The tree was 4% of an edge in the standard mix, and the sweep for silence 2 to 3%. |
| All channels' heartbeats share one grid. | With a grid for each channel, 37,500 idle channels took 1.64 cores. The common grid has not been measured. |
| The listener has a high descriptor. | A killed edge's clients of the standard mix were current after 385 ms, where it was 1,343. Linux closes a killed process's files from the highest down, so the first clients to be cut off had filled the dying listener's backlog, and waited a second to send their SYN again. |
| The listener takes only 1,000 connections a second while the anonymous ones would need half of `--anonymous-bytes`. | 7,500 clients came at once with 128 MiB, and each authenticated 2 s after its first answer. Before, 2,062 were closed and the rest took 3.5 s. After, none was, and they took 9 s. |

`fan_out long-poll events --edge --clients 3000 --rounds 40`, one run each, with the node in brackets:

| µs for a delivery | `4bf6f264` | `a417de2c` | `631840c6` |
|---|--:|--:|--:|
| long poll | 41.6 (1.8) | 76.6 (43.2) | 54.1 (30.8) |
| event stream | 11.1 (1.3) | 11.1 (1.3) | 11.6 (1.6) |

An edge now also ends a channel's gzip stream itself, so that it can add heartbeats. A CRC is linear, so it corrects the worker's checksum without the text. What waits in an outbox is charged to the account, apart from bytes that it shares.

## What went wrong

- **A plain rate limit slowed a lone client** that asks and waits in turn, by 2 ms each way. A test that starts 5,000 clients one after another found that. Exempting messages for one conversation was not enough, since one client's live request goes with the next one's sync. A link now stops pausing while its pauses gather only one or two conversations, and tries again at every 64th message.
- **The first grid for heartbeats aligned nothing.** Its step came from each channel's jittered interval.
- **We expected a conversation for each connection to cure long polls.** The profile says that the warrant is 7% of a poll on the edge and about 15% on the node. That is 8 µs of 85, so it was not built.

## What is left

- **A long poll still costs twice what it did,** and the standard mix is far from 3.5 cores. The kernel's `send` alone takes 1.8 of them, at 17 µs a write over loopback. A poll's profile is flat: a quarter of the edge's part is system calls, and three tenths is the link. To save the worker's wake-up, the worker would have to begin the next poll before it is asked, and the edge check that the request is the one foreseen. We estimate 1.2 cores from that. It was not built, since a wrong guess about a token's term or a handle would be a wrong answer.
- **One process** wakes threads as often as `4bf6f264` did: 17 times for a commit that reaches 20 WebSockets, against 16. Such a delivery took 80 to 86 µs, against 52 to 78. The writes are a sixth of that, and most of the rest is paid once for the commit, in ingest and the log. So the aim of 22 µs is not met, and the link cannot meet it.
- **An edge holds 28 KB of heap for a channel of `screens`,** against an aim of 12. Heaptrack gave these bytes for each of 1,500 channels, before a shape's record lost 128 bytes:

  | | bytes |
  |---|--:|
  | the records of 13 shapes, with their URLs and compressed texts | 10,300 |
  | TLS, of which rustls's read buffer is 4,160 | 7,800 |
  | the user's limits and the token's claims | 3,400 |
  | tasks, the socket and the two conversations | 3,800 |
  | the links' buffers, which do not grow with the clients | 2,100 |

  The read buffer would go with rustls's unbuffered interface. The records would halve if a channel kept one bearer and one copy of what its handles share.
- **A connection in one process still takes 3 to 4 KiB more than it did.** With `fan_out --clients 8000`, an event stream took 4.5 KiB at `4bf6f264`, 8.3 at `a417de2c` and 7.3 at `631840c6`. A WebSocket took 5.4, 9.0 and 9.1, so the `channels` benchmark, which allows 8 KiB for four shapes, is very likely over its limit. It was not run.
- The queues of blocked clients, on the side with the socket, are bounded by credit and charged to no account.
