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

These are milliseconds of CPU from `createClient` until a saved query of 500 rows is ready, in Node 20 with `node-sqlite3-wasm` in memory, on a busy machine. The two builds ran alternately, five times each. Hermes was not measured.

| other rows saved | `4bf6f264` | now |
|--:|--:|--:|
| none | 4 to 20 | 3 to 18 |
| 75,000 | 326 to 608 | 4 to 14 |

## Closed queries

Each kept query is a small store of its own, under an owner whose name has its key, times and size.

- **Listing them in the user's head record** would have spared rewriting a query at its close. But the head is written at every checkpoint, would grow with each kept query, and is replaced whole whenever another tab takes the lead.
- **An index record** would need rules for two tabs that write it. `Records.owners` is the index instead, so stores that users wrote need no new method.

The cache decides nothing about whose rows are whose. It writes under the session's owner, and shows a kept state only while its label equals the client's. Its rows never enter the core's state: a reopened query is given them as the start of a new life, and is shown when the engine has let it join. Local answers are made on a copy of the state, by the code that places guesses.

**Checks are the weak point.** Only the engine knows what a user may still see, and the only way to ask is to resume each query. With 100 kept queries that is ten times a typical reconnection. So checks go one at a time, slow down as the engine does, and are not made after an absence of under 3 s, such as a failover. After a longer outage of the engine, every client still makes them all. A request that checks many handles at once would be the fix. Nothing here has been measured under load.

## Not done

`owner.ts` is now the one reducer that says whose *rows* a client holds, and under which identity they are saved. The store's keeper still binds an identity to the first user whom a token names, and groups tabs. Whose *writes* they are is still decided apart, in `writes/present.ts`. The type imports that tie most files into one circle are not cut.
