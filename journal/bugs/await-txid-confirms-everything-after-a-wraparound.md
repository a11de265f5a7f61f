# Await txid confirms everything after a wraparound

Found by a model's test of the clients and connectors at `e2cbe868`. Script: `clients/await-txid-confirms-everything-after-a-wraparound`. It is [fixed for an app that waits for the full id](#the-full-id), as the manual now says to. The sections before that are about the 32-bit id.

- Harm: Electric's `awaitTxId` resolves for a transaction that is open, and then rolled back.
- Takes: a page that stays open across a wraparound of xids (no fault; every two days at 25,000 commits a second), or across a restore.
- Promise: D22, which has no such exception.
- Cause: the collection keeps every `snapshot-end` and txid for ever, even through a 409, and compares plain numbers. The engine's 32-bit `xmin` claims all lower ids (crates/serve/src/snapshot.rs `for_clients`, crates/http/src/stream/framer.rs).
- Suggested fix: the memory is in Electric's code. For the wraparound, 64-bit ids in `txids` and `snapshot-end` would do (a protocol change). For restores no fix on the server is known; sending no `snapshot-end` narrows it to the reused ids that the page saw.

No server can close this while clients wait for 32-bit ids, as the manual tells them to. The collection remembers every id that it was sent, and a node cannot know, when it sends one, that Postgres will use it again. Leaving out `snapshot-end` would narrow the fault, but every write that lands during a first sync would then time out. With 64-bit ids in `snapshot-end`, every 32-bit id would count as visible after the first wraparound.

## What was tried

A build that sends no `snapshot-end` passes this script. It fails both tests in `protocol/snapshots.rs`, since a write that is already in a first sync is then never confirmed, and that is plain use. An id that the page has seen in `txids` would also still be confirmed early once Postgres used it again. So it was not kept.

## Proof that no fix exists

This covers [the restore](await-txid-confirms-unwritten-rows-after-a-restore.md) too.

1. `awaitTxId(x)` resolves at once if the collection has ever been sent `x` in `txids`, or a `snapshot-end` whose `xmin` is above `x`. It makes no request, and no message makes it forget.
2. To confirm a write with the id `x`, a node must send one of those two.
3. Postgres later gives the same 32-bit id to another transaction, after a wraparound, or after a restore that nobody could foresee at step 2.
4. The page then resolves for that transaction before it commits, and the node has no part in it. So a node either confirms no write at all, or some confirmation can go wrong.

A model checked this as a sceptic at `4bf6f264`, and considered three ways out.

- **Use up the old ids after a restore.** The application can write before the engine connects, and the engine's record of the highest id may have been restored too. It also does nothing for a wraparound.
- **End the stream with an error before an id returns.** Step 1 does not look at the stream.
- **Send 64-bit ids.** Electric's documents tell applications to wait for the 32-bit id, which would then count as visible after the first wraparound, or never arrive. A restore reuses 64-bit ids too.

The fix belongs in the library: forget the ids at a refetch, and compare them modulo 2³². Our own client waits for a position, and has no such fault.

## The full id

A model's review of the known issues at `abec9e5b` pointed out that the proof holds only for 32-bit ids.

**Fix.** Once ids have wrapped around, a change's `txids` has the full id after the 32-bit one. `snapshot-end` keeps its 32-bit ids. The manual says to wait for `pg_current_xact_id()::text`. A full id is then either below 2³², and was never used before, or above every claim, and is confirmed only by its own change. An app that waits for the 32-bit id gets what it did before.

The log still has 32 bits. The source's snapshot now says how often ids have wrapped, and a serve node follows that through the log's commits. The second id is added after the shared text of a message.

| option | why not |
|---|---|
| Only full ids, in `txids` and `snapshot-end` | On an old database every app that follows Electric's documents would have all its writes confirmed at once. |
| A parameter that asks for full ids in `snapshot-end` | It would remove the first cost below, but is one more option, which is wrong if the app keeps its cast. |
| List recent full ids in a first sync | At 25,000 commits a second, a few hundred are 10 ms. |
| Full ids in the log and the store's history | Their packed lists cannot change. |
| A wrapper that makes the collection forget | It would narrow the restore too, but must read every response and event to learn what the collection has applied. It was not built. |

**Cost.**

- After a wraparound, a full id is not confirmed if its write is already in a first sync. It times out.
- A change has 11 bytes more there, or a few more on a very old database.
- A node that serves Electric's changes now asks the source for snapshots, as one that served a first sync did. Changes that it sends before the first answer lack the full id, so that wait times out too. Nothing waits for the source.

**Still open.** An app that keeps `::xid`, and [a restore](await-txid-confirms-unwritten-rows-after-a-restore.md), which uses the full ids again.

**Tests.** `after_a_wraparound_a_change_has_its_full_id_too` in `protocol/snapshots.rs`, and `the_log_alone_carries_the_full_ids_through_wraparounds` in `sv-ports`. The script stays as an expected failure for the 32-bit id.
