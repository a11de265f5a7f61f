# PGlite loses changes if it is told to retry a response that was cut short

This is open. A fix was built, and was undone because it made a PGlite that is set up rightly lose rows. The package prevents it.

## How it showed

With an `onError` that returns an object, `pglite-sync` never applied the changes of a response that was cut short. Script: `operations/pglite-loses-changes-after-a-cut-response`.

## Cause

Its client, version 1.0.14, retries by forgetting its handle and offset, and tells its listeners nothing. It then asks for `offset=-1`, and PGlite drops the rows because they have no `lsn`.

## Fix

None on the server.

1. The retry is `log=full&offset=-1` with no handle, cursor or new `expired_handle`. A new PGlite makes the same request, and goes on in the same way after every answer.
2. PGlite holds rows that the answer must remove, and the node does not know their keys. The only message that removes unknown rows is `must-refetch`.
3. So any fix sends `must-refetch` to every new PGlite, at least once. Newer clients must be spared it, since TanStack DB's progressive mode ends at the first refetch.

**Tried: tell the old client from the new, and have it refetch first.** A first request with `log=full` got no rows, a marked handle and an empty `electric-offset`. Version 1.5 sends that back, and was given its first page.
Version 1.0.14 ignores an empty header and asks for `-1` again, so it was given a 409. The script passed.

**Why it was undone.** At a `must-refetch`, `pglite-sync` queues a transaction that empties its table and saves *whatever offset the stream has when that runs*. The rows are written only at `up-to-date`.
If a page arrives first, the saved offset is past rows that it does not have. A PGlite with the recommended `fetchClient`, whose database was busy for 300 ms as it started, was closed during its first sync and opened again.
It said that it was up to date with 1,331 of 2,000 rows, and without the fix it had them all. A node cannot see when that transaction has run, and a sync in one response has the same gap until its rows are written.
By step 3 every fix has this fault, and would bring it to each first sync of each application, to save one that uses an `onError` that we warn against. It also cost every client a round trip, and relied on proxies passing an empty header.

A refetch that is really needed has that fault too, with any server. [The documentation](../../docs/compatibility.md#responses-that-are-cut-short) says so.

The cure is to keep the error from the library. A channel's `fetchClient` does that, and so do the four lines in the documentation, which are the script's control.
The same `onError` loses changes after a refusal, such as a 401. The package has seen that refusal, so it answers the next first request for that table with a 409, since `onError` may have changed the other parameters. It first asks a node from where the refused stream was, so that the new handle has any [lift](pglite-ignores-a-restore.md) that it needs.

## Cost

With the package, a new stream makes one more request and refetches once if one of the same table has been refused since it had rows. The refused one stays absent from checkpoints until the app calls `forget`.

## Tests

`ecosystem.mjs` cuts a response of PGlite with that `fetchClient`. `package.mjs` has "a stream that starts again in silence after a refusal is told to refetch".
`operations/pglite-loses-rows-if-closed-during-a-refetch` is the expected failure for the other fault: PGlite is up to date with 8,959 of 10,000 rows.

## Second reading

**Tried: no 409, but one response with `must-refetch`, every row and `up-to-date`.** PGlite handles that in one transaction, so with one shape it has no gap, which step 3 had overlooked.
It fails with `syncShapesToTables`, whose requests are the same. While another shape has yet to answer, the `must-refetch` saves this shape's offset and none of its rows. Both were run against a stand-in for a node. So the conclusion holds for a first sync.
For a refetch that is really needed the same response would close the gap, since the other shapes have positions by then. It was not built: a live request does not show which client sent it, the rows could not be paged, and the client would keep its old schema.

**The package's 409 lost the lift, which is mended.** A PGlite that had been lifted after a restore, and then retried a 401, ignored every later change. It now keeps up, also if the 401 comes at its first request after the restore.
Each retry that was refused again also left one more absent stream, for good. Both have stories in `package.mjs`.

## Closed between two transactions

**In the package, a new stream that begins at a page's offset is now given a 409.** The package sees every request, so it can tell that stream from one that has had the earlier pages. A node cannot, since their requests are the same.
With it, the script that lost rows ends with all 10,000. `package-restarts.mjs` has the story.

**The one response with `must-refetch` and every row was designed, and rejected after reading `pglite-sync`.** A 409 with an empty body would do it, since only the old client passes that body on, and it resets its schema too.
But with `syncShapesToTables`, the early `must-refetch` is what stops the commits. Without it, each change of another shape commits up to the refetching shape's old position, and saves that other shape's newer offset. The gap would last for the whole refetch, with no busy database.

**The rest is not about refetches.** Every transaction of `pglite-sync` saves the offset that the stream has when it runs. If two are waiting, the first saves the second's offset, and closing between them loses what the second had.
That is so for two ordinary changes (`operations/pglite-loses-a-change-if-closed-while-busy`), and for a `must-refetch` and the last page. The library asks for more without waiting for its transaction, so its requests are those of one that has written everything.
Only a refetch at every opening would be safe, and the request at an opening is that of any client which resumes.

## Third reading

The package's 409 was read against a failed first try, two refused streams and a lifted handle, and held. It missed a retry whose `onError` returns new parameters, such as a token. That is mended, with a story.

## Fourth reading

**The 409 between pages brought needless refetches, which is mended.** A stream that is paused and resumed during a page's listener runs a second loop, which was taken for a new stream. Its 409 could lead to another, and one pause cost up to five refetches.
With four pauses, 36 of 60 first syncs were begun again. A request now passes if a stream of that shape which has had all earlier pages is at that very offset, and none of 180 was begun again.
**The 409 after a refusal also reached a stream that began at `now`,** on any shape of the table, which was then sent every row. The old client tries again from `-1`, so only that is now answered so. Both have stories in `package-restarts.mjs`.

Both claims that nothing can be done were read against the libraries' sources, and hold. The old client's retry keeps no handle, offset, cursor or signal of a request. A refetch at every opening is the only cure for a closed PGlite, and an app can have it with a `shapeKey` of `null` and an emptied table.
By reading, `syncShapesToTables` can save an offset too early with no busy database: it commits up to its slowest shape's position, and saves the latest offset of each.

## Fifth reading

**The exception for a second loop was too wide, which is mended.** It spared a new stream whenever any other of its shape waited for the same page, so a PGlite that was opened beside one could lose rows again.
A stream of the shape must now have been paused, since only that begins a second loop. The story is "…even if another waits for that page". Nobody else has read this.
Against a rough stand-in, of 360 syncs of nine pages with one or four random pauses, 48 and 85 were begun again. The wide exception gave 60 and 69, and no exception 266 and 309. Why any remain was not found, and it may be the stand-in.

**Open, and older than that exception:** a new stream at a page's offset is taken for one of its shape and handle that is away, as after a pause or a refusal, and gets no 409. By reading, so is one beside a stream that has been paused before, and waits for that page.
Its request is the one that the other would make on coming back. Expected to fail: `known_issue_a_stream_that_begins_where_another_was_paused_lacks_the_earlier_pages`, which uses Electric's client and no PGlite.
Not tried: a 409 for every stream that comes back between pages. It would be safe, but a long first sync would begin again at each pause, and might never end.

The 409 after a refusal was only read. The old client tries again from `-1`, so no retry of it is missed.
