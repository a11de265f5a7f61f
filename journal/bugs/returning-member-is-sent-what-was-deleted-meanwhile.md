# A returning member was sent what was deleted meanwhile

A model's review of the known issues at `e2cbe868` found this. Its script is `admitted/returning-member-is-sent-what-was-deleted-meanwhile`.

## How it showed

A user lost a claim, and got it back some seconds later. Electric's client resumed, and was sent a row that had been written and deleted in between.

## Cause

A handle's signature said where its stream began, and not until when its user had access.

## Fix

If a shape or one of its included relations uses or requires any claim but `sub`, its handle now has the `exp` of the stream's latest token. Each response extends that, and so does a renewal on a channel.

A token whose `iat` is over 5 s later leaves a *lapse*. The engine cannot tell a revoked user from a sleeping laptop, so it reads what the client missed before it answers. It orders a refetch if a row changed twice within the lapse, since the version in between existed only then. It also does if the offset lies within the lapse, if an aggregate changed twice, or after 50,000 changes. Any other client resumes exactly. A shape that rests only on `sub` and tables is unaffected, since the log has its revocations.

| option | verdict |
|---|---|
| Refetch after every lapse | Not built. Every device that slept would download everything again. |
| Send the net difference | Not built. It needs a catch-up that nets across pages, for windows and related rows too. |
| Refetch only if something would leak | Built. |

## What failed on the way

The first version signed a resumed window as if it had had no lapse. Its client could then grow it at the old offset, and read what the larger window had held meanwhile. The handle now keeps that fact, and such a window does not grow.

## Cost

Such handles are 20 characters longer, and change with each token. Those of `e2cbe868` usually cause one refetch. A resume after a lapse reads its changes twice, and needs Postgres to be up.

## What is left

- A proxy's refusals never reach the engine, and its filter does not say what access rests on. Treating every absence as a lapse would take exact resumes from all of Electric's users. A proxy closes the leak by making the membership's id a part of the query, or of `ticket_for`.
- The rule compares the issuer's clock with Postgres's, with 5 s to spare. A token with no `iat` counts as just issued, and a backdated one is believed.

## Tests

[`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs) has them, and the proxy's case as an expected failure.

## Second reading

Our client with saved rows, and Electric's by long poll, events and subsets, ended with the right rows under 4 s tokens, with and without `iat`. Each refetched once after a busy lapse, and not after a quiet one. The reading found [a needless refetch of subsets](returning-users-first-subset-refetches.md), which is fixed, and [a first sync that does not end](slow-first-sync-lapses-for-ever.md), which is open.
