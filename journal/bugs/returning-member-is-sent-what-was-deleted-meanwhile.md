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

### Proxies and tickets

A request with the secret counts as a token that lasts for `--ticket-lifetime`, or 5 minutes without that flag, and so does a ticket on a channel. Its live response ends within that time, so that a stream which goes on has no lapse. A channel that has the secret prolongs its handles while it is open. A handle is prolonged only once a tenth of the time has passed, so it changes twice a minute and not with each request. A public shape has no signed handle, and so no lapse.

## What failed on the way

The first version signed a resumed window as if it had had no lapse. Its client could then grow it at the old offset, and read what the larger window had held meanwhile. The handle now keeps [where the lapse ended](window-that-slept-past-its-token-cannot-grow.md).

## Cost

Such handles are 28 characters longer, and change with each token. Those of `e2cbe868` usually cause one refetch. A resume after a lapse reads its changes twice, and needs Postgres to be up.

## What is left

- A refusal that is shorter than the lifetime is not noticed, just as a token works until it expires.
- A proxy's handle from `4bf6f264` has no term, and gets one at its next request. Refusing it would have made every client of every proxy refetch at the upgrade. A user who keeps such a handle on purpose can still use it, until `--secret` changes.
- The rule compares the issuer's clock with Postgres's, with 5 s to spare. A token with no `iat` counts as just issued, and a backdated one is believed.

### The first attempt for proxies without tickets

We built a version in which every request of a proxy counts as a ticket of 5 s. It closed the leak. But a client that the proxy had never refused got a 409 after 12 s away, because one row had been updated twice.

We concluded that no rule could do better, since the engine gets the same requests from a client that was asleep and from one that the proxy refused. That is true of tokens too. The mistake was the 5 s: a term of minutes gives the protection of tickets, and costs a refetch only after a longer absence in which a row changed twice.

## Tests

[`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs) has them.

## Second reading

Our client with saved rows, and Electric's by long poll, events and subsets, ended with the right rows under 4 s tokens, with and without `iat`. Each refetched once after a busy lapse, and not after a quiet one. The reading found [a needless refetch of subsets](returning-users-first-subset-refetches.md) and [a first sync that did not end](slow-first-sync-lapses-for-ever.md). Both are fixed.

Behind a proxy with tickets of 5 s, Electric's client (long polls and events) and ours (WebSocket and POST) followed a busy row through a restart of the node, with no refetch.
