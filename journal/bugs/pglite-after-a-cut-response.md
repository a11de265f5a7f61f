# PGlite loses changes if it is told to retry a response that was cut short

This is open. A fix was built, and was undone because it made a PGlite that is set up rightly lose rows. The package prevents it. [One fix on the server is left](#what-is-left-to-try), at a price that every client would pay.

## How it showed

With an `onError` that returns an object, `pglite-sync` never applied the changes of a response that was cut short. Script: `operations/pglite-loses-changes-after-a-cut-response`.

## Cause

Its client, version 1.0.14, retries by forgetting its handle and offset, and tells its listeners nothing. It then asks for `offset=-1`, and PGlite drops the rows because they have no `lsn`.

## Fix

None on the server.

1. The retry is `log=full&offset=-1` with no handle, cursor or new `expired_handle`. A new PGlite makes the same request, and goes on in the same way after every answer.
2. PGlite holds rows that the answer must remove, and the node does not know their keys. The only message that removes unknown rows is `must-refetch`.
3. So a fix sends `must-refetch` to every new PGlite, at least once, unless it has [first marked the client](#what-is-left-to-try). Newer clients must be spared it, since TanStack DB's progressive mode ends at the first refetch.

**Tried: tell the old client from the new, and have it refetch first.** A first request with `log=full` got no rows, a marked handle and an empty `electric-offset`. Version 1.5 sends that back, and was given its first page.
Version 1.0.14 ignores an empty header and asks for `-1` again, so it was given a 409. The script passed.

**Why it was undone.** At a `must-refetch`, `pglite-sync` queues a transaction that empties its table and saves *whatever offset the stream has when that runs*. The rows are written only at `up-to-date`.
If a page arrives first, the saved offset is past rows that it does not have. A PGlite with the recommended `fetchClient`, whose database was busy for 300 ms as it started, was closed during its first sync and opened again.
It said that it was up to date with 1,331 of 2,000 rows, and without the fix it had them all. A node cannot see when that transaction has run, and a sync in one response has the same gap until its rows are written.
That fix would bring this fault to each first sync of each application, to save one that uses an `onError` that we warn against. It also cost every client a round trip, and relied on proxies passing an empty header.

A refetch that is really needed has that fault too, with any server. [The documentation](../../docs/compatibility.md#responses-that-are-cut-short) says so.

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
It misses one order of events: a transaction waits, a whole refetch is read at that transaction's own position, and the PGlite is closed just after it. Nothing that is saved shows that.
`syncShapesToTables` commits up to its slowest shape and saves the latest offset of each, so off a channel its shapes often refetch at an opening.

## Which stream a request is

Three readings mended and broke a guess at whether a request between two pages was a new stream's, a paused one's or a second loop's. The last spared a request if any stream of its shape had been paused and one was at that offset.
A second reader broke it as the journal had foreseen: a pause was never forgotten, so one early pause let any later stream in beside another at its page. One that came while another's listener had the page before was taken for that one with no pause at all.

The package [now knows each stream](package-announces-torn-checkpoints.md#fix). A stream whose first request is between pages gets a 409. So does one that is not attached and comes back there after a pause or a refusal, since a PGlite may be opened again with the function that it had.
The 409 for a retry from `-1` now goes to that stream alone, unless it shares its function. It also follows an error that was no refusal, which had been missed. The stories are in `package-restarts.mjs`.

## What is left to try

One thing outlasts the old client's retry: `expired_handle`. And that client gives its listeners only the body of a 409, so one with an empty body sets the parameter with no `must-refetch`. A node could use that as a mark:

1. A first request with `log=full` gets no rows and an empty offset, which tells the old client from the new, as in the first attempt.
2. The old client then gets a 409. Its body is empty unless the request has an `expired_handle`, which means a retry. All its later handles say that it is the old client.
3. Such a handle with no `expired_handle` is a PGlite that was opened again. It gets an empty 409 too, whose handle has its offset, and goes on from there.

**It works.** A proxy of fifteen lines did this before a real node. A real PGlite had the right rows after a cut, after being opened again and after another cut, and refetched only at the two cuts. The new client had no refetch.

**It is not built, because of what it costs the clients that have no such fault.** Step 1 cannot be kept from them, and an empty offset is the only difference that we found between the two clients that shows before any rows are sent.
So every first sync would take another round trip, and would fail for good behind a proxy that drops an empty header. During an upgrade, an older node would answer the empty offset with a 400.
It would also miss a retry whose `onError` changes the parameters, since `expired_handle` is kept for each URL.
