# Signed handles

## The problem

A user who joined an organisation today could send their own handle with yesterday's offset, and read the rows that it had deleted. A reproduction did so with default settings.
A stream is a pure function of its query and the log, and nothing said where *this* client had begun. The same was true behind an application's proxy, which passes the client's offset on.

## The options

We built only the last.

| option | why not, or why |
|---|---|
| Turn `max_offset_age` on by default. | It only shortens the leak, and makes every laptop that slept refetch. |
| Start at the token's `iat`. | A renewed token would cut off its own stream. |
| Put the user or the start in the query's key. | Users would no longer share subscriptions. |
| Sign each offset. | Clients of event streams and channels write their own offsets. |
| **Sign the handle.** | Every client treats it as opaque, and brings it back with every offset. |

## What was built

A handle gains 24 bytes: the start, a keyed hash of the user, and a signature of those with the epoch and the query. It is a field of `Handle`, and not a wrapper around its text, so it passes unchanged through a new incarnation, new access paths, a channel's `joined` and a subset's reply.
It is made only where the node chooses a position, and checked in the one function through which every client's position passes.

- **The query's hash has only 64 bits,** so a client that chooses a parameter could find two queries that share one. The signing key therefore depends on the whole filter and its values.
- **Handles are compared without their seals.** Otherwise a new handle could differ from the expired one only by a seal that it has yet to be given, and turn out the same on an idle database. Electric's client would take that for a stale cache.
- **A first subset's start was put ten seconds back** for any client that named an expired handle, which was a leak of its own. It now goes back no further than that handle's seal. That is far enough: the request that names the handle was sent after the handle was issued, and before any of its stream's subsets was read.
- **We had reasoned that a client always adopts a handle together with its offset, and were wrong.** We ran the tests of Electric's clients with seals forced on, and `subset-rules.mjs` made one refetch more. A late offer's 409 replaces the handle and leaves the earlier offset.
  A subset now takes the seal of its expired handle in that case. If another stream has replaced that too, the client refetches.

## Proxies, and the upgrade

The first plan signed only for tokens and tickets, and would have left the proxy's leak to a note. But a signature of the query alone closes it: a newcomer has no handle of that query with an earlier start.
The difficulty is that a proxy's clients must not refetch at the upgrade, and anybody can take a seal off. So an unsigned handle is good only for an offset from before the upgrade, and its answer brings a signed one.

Every node must agree on that position, even one with a new disk, so a file or the node's start time would not do. It is `Catalog::signed_from`. A new epoch sets it when its first table joins, and a leader that finds a catalog without it commits an event.
A new installation thus never accepts an unsigned handle. An upgraded one has the old leak for offsets from before the upgrade, until its history has moved on.

Signed handles differ between clients, so a cache can no longer merge their long polls. A shape that its proxy marks as public is therefore not signed.

## What stays

We expected to delete `max_offset_age`, and did not. A seal says where a stream began, and not that its user has had access ever since. One who has left can replay their own stream, and one whose claim is taken away and given back can read what happened in between.
That setting still bounds both, and ignoring it would have weakened a restriction that an operator chose.

A stream begins where its node is, which is behind Postgres by that node's lag. A token does not say when its claim was granted, so nothing could close those moments.

## Second reading

A reader who had not written it found no way past a seal, and no needless refetch.

| guess | how it was tried | outcome |
|---|---|---|
| Electric's client loops or refetches when a 200 gives it a signed handle for an unsigned one. | Six real clients, by long poll and SSE, through a proxy with a secret, a ticket or a token, across the upgrade from `2b732361`. | Only the two with tokens refetched, once. A client that slept through it, and one between two pages, went on. |
| A restart of the node, or a restart or crash of Postgres, loses the seal. | The same clients. | No refetch. |
| The unsigned handle of a 409 costs a second refetch. | The same clients, with a `TRUNCATE` and a new column. | One each. |
| A client adds `shared_cache_secret` to a request that its proxy passes on. | Requests with it, empty too. | A 400, as a repeated secret. |
| The signature leaves out the incarnation, so a seal can be taken across a restore. | By reading. | It can, but it then covers only commits that were made after it was issued. |
| A channel's renewal keeps a stream for another user. | By reading. | The holder is compared, and the shape is admitted again. |
| A new member sees the node's lag. | We stopped the walsender, deleted a row, and then added the member. | **True for a claim.** False for a subquery, since the query at that position has no such team. |

We did not close the lag. Each first sync would have to ask Postgres where its log ends and wait for the node to get there, so none could start during a backlog or while Postgres is down. Comparing a token's `iat` with commit times would rest on two clocks, and do nothing for a proxy.
Nor can the gap after the upgrade be closed without a refetch, since a forged unsigned handle is the same bytes as a real one.

The test of a group that is too large, below, is still strict. With the search for other access paths taken out of `Admission::meter`, it fails.

## A refetch for unsigned handles lost

`59f5dbbf` closed the gap after the upgrade: it accepted an unsigned handle only if its shape had had nothing but inserts since its offset. But one update is enough to fail that, so most clients of a proxy that had been offline would have refetched.
That breaks the promise that stored handles keep working, and the test of the upgrade passed only once its shape left out the column that it updates. The leak ends after `--retention`, shows only the client's own query, and is one that the release always had.
So we took that check out, and gave the test its workload back. The leak is a known issue again, now with a test. The same commit [closed the lag](stream-starts.md), and that part stays.

## Tests

`newcomers.rs` tries feeds, pages, subsets and channels, with a token, a proxy and a ticket. One older test, of a group that is too large, had a third user resume with the second one's handle, to get a fresh budget. That is now refused.
It restarts the node instead, and the same user resumes. Its data and its assertions are unchanged.

## What asking for Postgres's position costs

The independent check counted 415 statements for 200 first syncs of cached rows behind a proxy, where `c4532aff` made 19 for 653. Such a request also gets a 503 while Postgres is down, where it got its rows. So two guarantees now have an exception.

We cannot have both. A deletion and a grant can commit just before Postgres crashes, and before any node has heard of them. A node that answers without asking then shows the deleted row to the new member. We chose to refuse, since a failure may refuse but must not leak.
