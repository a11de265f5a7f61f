# Phones and bad networks

An adopter would pilot the client for the web and not for a phone, and [the field reports](field-reports-at-4bf6f264.md) had four ways in which it hung on an ordinary bad network. Only the chosen designs were built. The others were rejected by reasoning, and have no numbers.

## The long poll

A poll is a channel by POST that the node ends. The next poll is an ordinary resume, so tokens, quotas and lapses of access have no new rule, and no node remembers anything between two.

- **Keeping the session between polls** would save a resume each, but needs affinity, a buffer of frames that were not acknowledged, and rules of its own for expiry.
- **Ending at the first checkpoint with changes** starves a shape that joins more slowly than its neighbours change. So a poll waits for all its shapes, for up to 20 s.
- **Teaching the worker to end a poll** would put it in the link's messages. `poll.rs` reads the first bytes of each frame on the socket's side instead. It must then compress for itself, so pollers do not share a large transaction's compressed form with streams, and they have no share in the link's direct writes.

The client has two transports in rotation, as before, and the POST is a poll once a stream has fallen silent. A third place in the rotation would have left a third of all clients polling after any outage. A poll whose first checkpoint comes a second before its end shows that responses stream, and a WebSocket is tried once after each recovery.

## Silence

Waits must grow, or a slow link never finishes anything, and must not, or a dead zone costs as long again. A second request beside a silent one would double the load of an engine that is merely overloaded. So the client probes with `HEAD /v1/health`.

The first design restarted requests whenever a probe was answered after any had been missed. With a round trip of 3 s that restarts them for ever. A request is now restarted only by a probe that was *sent* after an earlier one was found missing. An outage of under 2 s is therefore not seen, and costs a request its whole patience, which is 10 s at first.

## A transaction that is cut

Resuming inside a transaction would need a new kind of offset on every path. A first sync already comes in pages, so after three cuts the query with the most changes refetches. Two cuts, as the report proposed, can be two failovers. A runtime that cannot stream sees nothing of a cut response, so a poll that follows a lost one is limited to 1 MiB, and the client sees changes with no checkpoint. Pages do not shrink, so a link that cannot carry 1 MiB carries nothing.

## Starting with many saved rows

The store reads its head, then the queries that are open or small, shows those, and then reads everything. Leaving a large query on the disk until it is opened would give one store two positions. So the first screen no longer waits for the other rows, but the connection still does.
