# PGlite loses changes if it is told to retry a response that was cut short

[A guard in the client package](#the-guard) now prevents this. It is open for an app that does not use the guard.

Two fixes were built in the node, and each made a PGlite that is set up rightly lose rows or changes. The first was undone, and [the second](#marking-the-client) was not merged. The package prevents the bug.
[Nothing is left to try](#what-is-left-to-try) while a node must be able to run beside today's builds.

## How it showed

With an `onError` that returns an object, `pglite-sync` never applied the changes of a response that was cut short. Script: `operations/pglite-loses-changes-after-a-cut-response`.

## Cause

Its client, version 1.0.14, retries by forgetting its handle and offset, and tells its listeners nothing. It then asks for `offset=-1`, and PGlite drops the rows because they have no `lsn`.

## Fix

None on the server.

1. The retry is `log=full&offset=-1` with no handle, cursor or new `expired_handle`. A new PGlite makes the same request, and goes on in the same way after every answer.
2. PGlite holds rows that the answer must remove, and the node does not know their keys. The only message that removes unknown rows is `must-refetch`.
3. So a fix sends `must-refetch` to every new PGlite, at least once, unless it has [first marked the client](#marking-the-client). Newer clients must be spared it, since TanStack DB's progressive mode ends at the first refetch.

**Tried: tell the old client from the new, and have it refetch first.** A first request with `log=full` got no rows, a marked handle and an empty `electric-offset`. Version 1.5 sends that back, and was given its first page.
Version 1.0.14 ignores an empty header and asks for `-1` again, so it was given a 409. The script passed.

**Why it was undone.** At a `must-refetch`, `pglite-sync` queues a transaction that empties its table and saves *whatever offset the stream has when that runs*. The rows are written only at `up-to-date`.
If a page arrives first, the saved offset is past rows that it does not have. A PGlite with the recommended `fetchClient`, whose database was busy for 300 ms as it started, was closed during its first sync and opened again.
It said that it was up to date with 1,331 of 2,000 rows, and without the fix it had them all. A node cannot see when that transaction has run, and a sync in one response has the same gap until its rows are written.
That fix would bring this fault to each first sync of each application, to save one that uses an `onError` that we warn against. It also cost every client a round trip, and relied on proxies passing an empty header.

A refetch that is really needed has that fault too, with any server. [The documentation](../../docs/from-electric.md) says so.

The cure is to keep the error from the library. A channel's `fetchClient` does that, and so do the four lines in the documentation, which are the script's control.
The same `onError` loses changes after a refusal, such as a 401. The package answers that stream's next request with a 409. It first asks a node from where the refused stream was, so that the new handle has any [lift](pglite-ignores-a-restore.md) that it needs.

## Cost

With the package, a stream that starts again makes one more request and refetches. One that is not attached begins a sync again if it is paused between its pages.

## Tests

`ecosystem.mjs` cuts a response of PGlite with that `fetchClient`. `package-restarts.mjs` has "a stream that starts again in silence after a refusal is told to refetch".
`operations/pglite-loses-rows-if-closed-during-a-refetch` is the expected failure for the other fault: PGlite is up to date with 8,959 of 10,000 rows.

## Second reading

**Tried: no 409, but one response with `must-refetch`, every row and `up-to-date`.** PGlite handles that in one transaction, so with one shape it has no gap, which step 3 had overlooked.
It fails with `syncShapesToTables`, whose requests are the same. While another shape has yet to answer, the `must-refetch` saves this shape's offset and none of its rows. Both were run against a stand-in for a node. So the conclusion holds for a first sync.
For a refetch that is really needed the same response would close the gap, since the other shapes have positions by then. It was not built: a live request does not show which client sent it, the rows could not be paged, and the client would keep its old schema.

**The package's 409 lost the lift, which is mended.** A PGlite that had been lifted after a restore, and then retried a 401, ignored every later change. It now keeps up, also if the 401 comes at its first request after the restore.
Each retry that was refused again also left one more absent stream, for good. Both have stories in `package-restarts.mjs`.

## Closed between two transactions

**In the package, a new stream that begins at a page's offset is now given a 409.** The package sees every request, so it can tell that stream from one that has had the earlier pages. A node cannot, since their requests are the same.
With it, the script that lost rows ends with all 10,000. `package-restarts.mjs` has the story.

**The one response with `must-refetch` and every row was designed, and rejected after reading `pglite-sync`.** A 409 with an empty body would do it, since only the old client passes that body on, and it resets its schema too.
But with `syncShapesToTables`, the early `must-refetch` is what stops the commits. Without it, each change of another shape commits up to the refetching shape's old position, and saves that other shape's newer offset. The gap would last for the whole refetch, with no busy database.

**The rest is not about refetches.** Every transaction of `pglite-sync` saves the offset that the stream has when it runs. If two are waiting, the first saves the second's offset, and closing between them loses what the second had.
That is so for two ordinary changes (`operations/pglite-loses-a-change-if-closed-while-busy`), and for a `must-refetch` and the last page. The library asks for more without waiting for its transaction, so its requests are those of one that has written everything.
Only a refetch at every opening would be safe, and the request at an opening is that of any client which resumes.

**An app can tell, since the position that was written is saved beside the offset.** The package's `refetchUnfinished` gives each shape whose two differ a handle that a node refuses. That covers a PGlite that was closed between pages too, and needs no channel.
By itself it misses one order of events, which [a channel now prevents](#a-transaction-that-waits-through-a-refetch): a transaction waits, a whole refetch is read at that transaction's own position, and the PGlite is closed just after it. Nothing that is saved shows that.
`syncShapesToTables` commits up to its slowest shape and saves the latest offset of each, so off a channel its shapes often refetch at an opening.

## A transaction that waits through a refetch

**That order of events was one case of a wider fault, which needs no closing.** A `must-refetch` only sets a flag, and the next transaction to run empties the table. If that one was queued earlier, it then writes its own changes.
A row that they insert outlasts the refetch. If the refetch has that row too, its whole transaction fails with a duplicate key, and later ones go on without its rows.

**Fix.** `refetchUnfinished` remembers the PGlite. When the old client begins a refetch on a channel, the package waits for all that the PGlite has queued, and puts another `must-refetch` before the first page.
After the first `must-refetch` no transaction with changes can be queued, for any shape of the subscription. Those that were queued before it save the offset `-1`, which `refetchUnfinished` finds.

**Cost.** The package cannot tell which PGlite a stream feeds, so it waits for every one that is open. `onMustRefetch` may be called twice. Between the two, the table can show only the old transaction's rows, where it would be empty.

**Tests.** `package-pglite.mjs` has three stories that fail without it. The stand-in's `ended` frame now has a node's content type and body, without which the old client drops a 409's message.
A real PGlite also ran against a real node, with one shape or two, and with random writes, truncations, busy spells and reopenings. It ended with wrong rows in 14 rounds of 24 before, and in none of 72 after. With no channel it did in 7 of 24.

**Without the package no fix is left to try.** A node can repeat the `must-refetch`, but cannot wait: the library's requests are the same whether or not its transactions have run. The package with the repeat and no wait failed all three stories.
The expected failure is a PGlite that the package was not given.

### Reading of the wait

No wrong answer was found. Two stalls are mended, and each has a story in `package-pglite.mjs` that does not end without that.

- **A program that froze.** The wait was a `SELECT`, and PGlite loops for ever on a statement that runs after it is closed. That took two refetches behind one transaction, and a `close` right after it.
  The package now takes a turn in the queue and runs nothing. That relies on two of PGlite's methods whose names begin with `_`. Without them it runs the `SELECT`.
- **A PGlite that was closed during a transaction held up the others' refetches for good.** The wait now ends within 0.1 s of the closing.

**One deadlock is left, as the cost of the fix.** A transaction that waits for the rows of a refetch never ends. Before the fix it ended. The library's own transactions may be behind it, so the rows cannot be given sooner without the wrong answer. It has an expected failure.

These ran against a real node:

- Two PGlites on one channel, each with two shapes, through random writes, truncations, busy spells and reopenings. All 24 rounds ended with the right rows.
- A stream of the newer client refetched while a PGlite was busy. If it is paused during the first request of a refetch, it drops its `cache-buster`, and is then taken for the old one and given a second `must-refetch`. A `Shape`, an eager collection and a progressive one were right after that.
- A closed PGlite was collected.

The fix's three stories fail without it. The stand-in's `ended` frame is now a node's, in its content type and its body. `PGliteWorker` was only read: it has both methods, and answers no call once it is closed.

### Second reading of the wait

`8a9e406` was read beside PGlite's `transaction`, `close` and queue, and beside `pglite-sync`. No wrong answer was found. The turn comes after every transaction that the library has begun, since both wait for `_checkReady` and then for one lock.
A PGlite that is closing refuses the turn, and its streams are aborted anyway. `PGliteWorker` was not run.

**One stall is mended.** The wait outlived its request. If the channel was closed during a transaction, its streams were never given their 400, and the wait's timer kept a Node program from ending. The wait now ends with its request or its channel. The story is in `package-pglite.mjs`.

**The deadlock is still there.** Three cures were weighed, and none was built:

- To wait only for what was queued before the stream's last response would spare a transaction that began after it. But an idle channel gives a response every 4 s, and even an empty one queues a transaction that can save the wrong offset.
- To fail the stream after a time would end a PGlite's sync behind any long transaction, and one that waits for rows would still wait.
- To roll the transaction back after a time would undo the app's writes, in transactions that would have ended.

## Which stream a request is

Three readings mended and broke a guess at whether a request between two pages was a new stream's, a paused one's or a second loop's. The last spared a request if any stream of its shape had been paused and one was at that offset.
A second reader broke it as the journal had foreseen: a pause was never forgotten, so one early pause let any later stream in beside another at its page. One that came while another's listener had the page before was taken for that one with no pause at all.

The package [now knows each stream](package-announces-torn-checkpoints.md#fix). A stream whose first request is between pages gets a 409. So does one that is not attached and comes back there after a pause or a refusal, since a PGlite may be opened again with the function that it had.
The 409 for a retry from `-1` now goes to that stream alone, unless it shares its function. It also follows an error that was no refusal, even after a pause or with a shared function, which had been missed. The stories are in `package-restarts.mjs`.

## Marking the client

One thing outlasts the old client's retry: `expired_handle`. Only a 409 sets it, and that client gives its listeners only the body of a 409. So one whose body is `[]` marks it with no `must-refetch`.
Newer clients announce a refetch at any 409, so a node must first tell them apart. The one difference that we found a use for is that 1.0.14 ignores an empty `electric-offset` or `electric-cursor`, and 1.5 sends it back.
An empty handle and a missing header are the same to both, and a 204 makes 1.5 up to date. The old client prefetches after `electric-snapshot`, but with the URL that both then ask for.

**Tried: mark it before its first rows,** with an empty offset. It worked in a proxy of fifteen lines, for a cut, a second opening and another cut. But behind a proxy that drops an empty header, 1.5 stops at once with a `MissingHeadersError`, whatever its `onError` says.
An earlier build answers the empty offset with a 400. And the retry was told to refetch, although any new stream of that shape in the same program makes the same request, so that one would have [the first attempt's fault](#fix).
An empty cursor on a live response stops 1.5 in the same way, so the first live request is of no use either.

**Tried: mark it after its first sync, and never tell it to refetch.** This was built in the node, in about 130 lines on `397f39c`, for requests with `log=full`:

1. The first response has the cursor `1` and never says `up-to-date`. The next has an empty cursor, which a response that is not live need not have. So every such first sync takes two requests.
2. A live request with the cursor `1` is the old client's. It is answered at once, with a handle that has its position.
3. That handle gets the empty 409, with no `electric-handle`. The old client comes back with `offset=-1` and adds `-next` to its handle, and the node goes on from the position in it. Any other client has no handle then, and gets rows.
4. A request from `-1` with such an `expired_handle` and no handle gets a first sync *at the marked position*, and then the changes since. A new stream needs both. A PGlite that retries drops the rows and the changes that it has, and applies the rest.

The script passed, with no refetch. A new PGlite beside a marked one was right, and 1.5 had no refetch, or one if empty headers were dropped.

**It fails because a 409 sends the client back to `-1` while it has rows.** An earlier build answers that with a first sync at its head. PGlite drops those rows, and never gets the changes in between.
So a PGlite with the recommended `fetchClient` can lose changes during an upgrade or a rollback, at each marking: after its first sync, at each opening, and when the mark is renewed.
Two other handles were tried in the 409, to make an earlier build refuse. Each case below was run once, with the real libraries and a single process, which the first case restarts as an earlier build between the 409 and the next request.

| | no fix | no handle in the 409 | `no-start` | a handle of a future epoch |
|---|---|---|---|---|
| A PGlite that is set up rightly meets an earlier build | right | **keeps a deleted row** | refetches | **keeps a deleted row** |
| Two such streams of one shape are opened together, at different offsets | right | right | **one keeps a deleted row** | right |
| A client written from the protocol's page, which keeps its cursor if it is sent an empty one | right | right | **up to date with no rows** | **up to date with no rows** |
| 1.5, with empty headers dropped | right | refetches once | **refetches without end** | **has no rows** |
| The script: a live response is cut | wrong | right | right | right |
| The first response after an opening is cut | wrong | wrong | wrong | wrong |
| A later page of a first sync is cut | wrong | wrong | wrong | wrong |
| `onError` changes the parameters | wrong | wrong | wrong | wrong |

`no-start` is the only handle that we found today's build to refuse with `-1`, and the builds of the upgrade tests do not know it. It has no room for a position, which must then be read from `expired_handle`, and the streams of a program share that.
A check for `cache-buster` would spare 1.5 in the last two columns, but not the client that was written by hand. Since every form had made a new wrong answer, none was run in a cluster or behind nginx or HAProxy.

## What is left to try

No fix is left to try for any fault in this file. With `refetchUnfinished` and a channel we know of none that remains.

For a cut response there is nothing that we know of, while a node must be able to run beside today's builds. A retry can be told from a new client only by a mark, and only a 409 leaves one. Before the first rows, that stops newer clients behind some proxies. After them, it loses changes at an earlier build.

**No framing makes a cut safe by itself.** The old client retries a cut in its place only if the headers are cut, or the body of an error. A success whose body is cut, by any framing, ends in `onError`, and a redirect only moves the body.
The body of a 409 is both retried and given to the listeners, so changes could travel in one. But newer clients refetch at any 409, so that needs the mark too, and it sends the client back to `-1` at each change. This was by reading.

If no build that misreads a `-next` handle were supported any more, the form with no handle in its 409 could be used. It would cost every first sync of Electric's clients a second request, and would mend only a cut that comes after the stream's first `up-to-date`:

- Until then PGlite does not drop rows that have no `lsn`, so it inserts some twice, and its transaction fails. Only `must-refetch` prevents that, and the request is that of a new PGlite.
- `expired_handle` is kept for each URL, so nothing outlasts an `onError` that changes the parameters.

## The guard

A model's review of saved writes at `abec9e5b` showed that the manual's own `onError` brought this about. Script: `outbox/manuals-onerror-makes-pglite-lose-changes`. It also pointed out that the proof below holds only for a node.

**`guardSync(electricSync)` wraps the extension, and never lets a stream of the library start again.** At a 409, or an error that the app wants retried, it ends the whole subscription, which rolls back the queued transactions. It then begins another. If every saved offset is at the saved `last_lsn`, that one resumes. If not, or after a 409, the tables are emptied first. A body is read before the library sees it, so a cut is only a failed request.

That one rule covers the silent retry, the closing between two transactions, the closing during a refetch, and the transaction that waits through a refetch. It needs no lift, since a new subscription has no position.

| option | why not |
|---|---|
| A `fetchClient` in the manual | It cures only the cut. A retried 401 and each closing still lose changes. |
| Bring back the former package's waits | It needed a channel, two private methods of PGlite, and knowledge of which stream each request was. It could deadlock. |
| Hold each response until PGlite's queue is empty | Prefetched pages pass the wait, and with several shapes the saved offsets are still ahead. |
| Resume at `last_lsn` in place of a refetch | A shape whose first sync was later than that would be sent changes that it has. |
| Refuse version 1.0.14 in the node | [Telling it apart](#marking-the-client) refuses sound clients behind proxies that drop an empty header. |

Those five were judged by reading.

**Cost.** A refetch of one shape empties and refetches all those of its subscription. A subscription of several shapes often refetches when it opens, though not before the engine answers. Listeners on the library's `stream` hear nothing after a restart. The library still goes on after a transaction of its own has failed.

**Tests.** `tests/clients/pglite-sync.mjs` has six stories and a random one, against a real node. Without the guard all fail but the one with no fault. With it the random one passed on seeds 1 to 7, which is 84 rounds. Two expected failures became stories there. `operations/pglite-loses-a-change-if-closed-while-busy` stays, for the library alone.

## Proof that no fix exists

This is about a node, and a `pglite-sync` with no guard.

1. `pglite-sync` asks for more changes without waiting for the transaction that writes the last ones, and each of its transactions saves the stream's newest offset.
2. Take two pages that were sent the same responses. One wrote everything before it closed, and the other closed between two such transactions. Both saved the same handle and offset, and they made the same requests.
3. When they open again, they make the same request, and so get the same answer. The second is right only if that answer is a refetch or a refusal.
4. That is also the request of every sound Electric client that resumes. So a node can protect the second page only by never letting an Electric client resume, which the third promise forbids.

A model checked this as a sceptic at `4bf6f264`. The only way out is to tell the library from sound clients before step 3. [The one difference that was found](#marking-the-client) is in the version of Electric's client, and not in `pglite-sync`, so it would refuse sound users of that version, and miss `pglite-sync` on a newer one. It also needs an empty header to pass every proxy. The fix belongs in the library: save the offset that came with the rows that are written.
