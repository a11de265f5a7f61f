# A returning member was sent what was deleted meanwhile

A model's review of the known issues at `e2cbe868` found this. Its script is `admitted/returning-member-is-sent-what-was-deleted-meanwhile`.

## How it showed

A user lost a claim, and got it back some seconds later. Electric's client resumed, and was sent a row that had been written and deleted in between.

## Cause

A handle's signature said where its stream began, and not until when its user had access.

## Fix

If a shape or one of its included relations uses or requires any claim but `sub`, its handle now has the `exp` of the stream's latest token. Each response extends that, and so does a renewal on a channel.

A token whose `iat` is over 5 s later leaves a *lapse*. The engine cannot tell a revoked user from a sleeping laptop, so it reads what the client missed before it answers. It orders a refetch if a row changed twice within the lapse, since the version in between existed only then. It also does if the offset lies within the lapse, if an aggregate changed twice, or if over 50,000 rows changed. Any other client resumes exactly. A shape that rests only on `sub` and tables is unaffected, since the log has its revocations.

| option | verdict |
|---|---|
| Refetch after every lapse | Not built. Every device that slept would download everything again. |
| Send the net difference | Built later, [for first syncs](slow-first-sync-lapses-for-ever.md). |
| Refetch only if something would leak | Built. |

### Tickets

A proxy's request with `ticket_for` counts as a token that lasts for `--ticket-lifetime`, and so does its ticket on a channel. So do that stream's later requests that name no user. Their live responses end within that time, so that a stream which goes on has no lapse. Such a stream's handle changes with each request, and its client refetches after an absence in which a row changed twice.

## What failed on the way

The first version signed a resumed window as if it had had no lapse. Its client could then grow it at the old offset, and read what the larger window had held meanwhile. The handle now keeps [where the lapse ended](window-that-slept-past-its-token-cannot-grow.md).

## Cost

Such handles are 28 characters longer, and change with each token. Those of `e2cbe868` usually cause one refetch. A resume after a lapse reads its changes twice, and needs Postgres to be up.

## What is left

- A proxy's refusals never reach the engine, and without tickets nothing says how long its consent lasts. Treating every absence as a lapse would take exact resumes from all of Electric's users. A proxy closes the leak by asking for tickets, or by making the membership's id a part of the query. A refusal that is shorter than a ticket's lifetime is not noticed.
- The rule compares the issuer's clock with Postgres's, with 5 s to spare. A token with no `iat` counts as just issued, and a backdated one is believed.

### An attempt for proxies without tickets

We built a version in which every request of a proxy counts as a ticket of 5 s. It closed the leak. But a client that the proxy had never refused got a 409 after 12 s away, because one row had been updated twice. It resumes exactly today.

No rule can do better. The engine gets the same requests, at the same times, from a client that was asleep and from one that the proxy refused. The first is owed each change that it missed, and the second must not get them. Only the proxy knows which it is, and a ticket or the membership's id is how it says so.

## Tests

[`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs) has them, and the proxy with no tickets as an expected failure.

## Second reading

Our client with saved rows, and Electric's by long poll, events and subsets, ended with the right rows under 4 s tokens, with and without `iat`. Each refetched once after a busy lapse, and not after a quiet one. The reading found [a needless refetch of subsets](returning-users-first-subset-refetches.md) and [a first sync that did not end](slow-first-sync-lapses-for-ever.md). Both are fixed.

Behind a proxy with tickets of 5 s, Electric's client (long polls and events) and ours (WebSocket and POST) followed a busy row through a restart of the node, with no refetch.
