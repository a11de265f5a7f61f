# Await txid confirms unwritten rows after a restore (open)

Found by a model's test of the clients and connectors at `e2cbe868`. Its script, [`clients/await-txid-confirms-unwritten-rows-after-a-restore`](../../tests/known-issues/clients/await-txid-confirms-unwritten-rows-after-a-restore.mjs), is expected to fail.

- Harm: Electric's `awaitTxId` resolves for a transaction that is open, and then rolled back.
- Takes: a page that stays open across a wraparound of xids (no fault; every two days at 25,000 commits a second), or across a restore.
- Promise: D22, which has no such exception.
- Cause: the collection keeps every `snapshot-end` and txid for ever, even through a 409, and compares plain numbers. The engine's 32-bit `xmin` claims all lower ids (crates/serve/src/snapshot.rs `for_clients`, crates/http/src/stream/framer.rs).
- Suggested fix: the memory is in Electric's code. For the wraparound, 64-bit ids in `txids` and `snapshot-end` would do (a protocol change). For restores no fix on the server is known; sending no `snapshot-end` narrows it to the reused ids that the page saw.

No server can close this while clients wait for 32-bit ids, as the manual tells them to. The collection remembers every id that it was sent, and a node cannot know, when it sends one, that Postgres will use it again. Leaving out `snapshot-end` would narrow the fault, but every write that lands during a first sync would then time out. With 64-bit ids in `snapshot-end`, every 32-bit id would count as visible after the first wraparound.

## What was tried

A build that sends no `snapshot-end` passes this script. It fails both tests in `protocol/snapshots.rs`, since a write that is already in a first sync is then never confirmed, and that is plain use. An id that the page has seen in `txids` would also still be confirmed early once Postgres used it again. So it was not kept.

[The proof that no fix exists](await-txid-confirms-everything-after-a-wraparound.md#proof-that-no-fix-exists) covers both cases.
