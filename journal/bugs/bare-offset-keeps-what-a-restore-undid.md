# A bare offset kept what a restore undid

At `4bf6f264` the manual told SSE clients to resume from `<lsn>_0`, which has no [witness](../witness.md). After [a restore with RAM](restore-with-memory.md), such a client could keep rows that the restore had undone. So could a channel that sent a `cursor` with no `cursor_check`.

## Fix

Each `up-to-date` has an `offset` with its witness. A resume that brings none gets a 409, `bare_offset`, over HTTP and on channels. The exception is a position for which the node has no witness to give either, so a refetch cannot lead to another.

| option | verdict |
|---|---|
| Serve a bare offset where no restore can have reused it | There is no such place. The nodes are restored too, so nothing that they hold tells the two futures apart. |
| Trust the witness in the stream's cursor | It was built, and is now deleted. It was that of where the stream opened, and so missed a snapshot that was taken later. |
| Pad every stream's position, as for Electric's client | A program that parses the number strictly would fail, where now it refetches. |

Electric's client is unaffected: it sends `experimental_live_sse`, which is in the list of parameters that it gives to proxies.

## Cost

An `up-to-date` is about 37 bytes longer. A stream that is catching up reads old commit times from the store, as Electric's already did.

## Tests

[`witnesses.rs`](../../crates/sharedview/tests/protocol/witnesses.rs) has them. Its test that a place without a witness is served now expects one refetch. The simulation's clients all keep their witnesses, where half of the seeds had clients that dropped them. The tests of an upgrade from `e2cbe868`, whose event streams had no padding, now excuse this refetch, and no other that names a reason. From `4bf6f264` they excuse none. The ingester still cannot see this restore by itself, and its expected failure became a test that says so.

## Second reading

A client that adds `_0` to the position after every `up-to-date`, as `4bf6f264` allowed, does not refetch once at each reconnect. It is refused straight after each first sync, and made 417 of those in 21 s. A node now waits a second before this 409. Such a client still gets right rows, but never goes live, and the changelog says so. Carrying the witness in the handle would let it, but every client's handle would then change with each response.

Four tests forged a bare offset and expected only a 409, so they passed whether or not their own guard worked. They now look at the reason.
