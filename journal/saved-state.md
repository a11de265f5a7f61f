# Saved state and tabs

## The problem

A reload downloaded every query again, and each tab had its own connection. The only store was PGlite, which takes [2.5 s to load 100,000 rows](adapters.md#pglite). The first version landed in `c0d50b98`.

## What is written

Only the last was built. The others were rejected on paper.

| layout | verdict |
|---|---|
| A record for each row and membership, behind the existing `Store` | IndexedDB's cost is per record. A store that is given only deltas also cannot refill itself after an eviction, nor leave out a query that does not fit. |
| Rows hashed into buckets | Each change rewrites a bucket, and the client needs an index from buckets to keys. |
| One snapshot and a log of deltas | One damaged byte costs every query, and compaction rewrites queries that never change. |
| **For each query, a base and later segments, under one head with checksums** | A change writes two small records. A row that two queries hold is saved twice. |

The writer reads the client's state, and remembers only which keys differ. Eviction, a failed write, another writer and a new leader then all have one cure: replace everything.

## Whose rows

The older rule showed saved rows if the token had not come in 2 s, and took all users of a cookie for one. Either can show one person another's rows, once a store is as easy as one line.
So these stores read nothing until the user is known. That is by all the token's lasting claims, since `sub` alone would let two tabs in two organizations share rows. An app whose token needs the network says `user` instead.
Tokens with a nonce would then change group at every request, and never finish a sync. So new claims for one `sub` make the client lead alone, until they have lasted 5 s.

## Tabs

| question | chosen | rejected |
|---|---|---|
| Who has the connection? | The tab with a Web Lock | A SharedWorker, which needs a second bundle, and cannot call the app's `token` or `fetch` |
| What does a follower get? | The edits that made the leader's delta, which it applies with the same code | Deltas, whose numbers and `before` values would have to be rewritten at each change of leader |
| How much does it hold? | Everything | Its own queries, after which a new leader would download the others' |
| Where does a new leader resume? | From its memory | From the store, which is 100 ms older than its screen |
| How are reports sent? | On a channel for each tab | One channel, on which a frozen tab's queue has no bound |
| What shuts out a deposed leader? | Nothing. Its states are exact too. | Terms. A follower must refuse an earlier state anyway, and that is enough. |

## Figures

`test/live/speed.test.ts` ran once in headless Chromium, with one query of six columns and IndexedDB, against one node on loopback. It had 14 cores to itself, on a machine whose other 18 were overloaded.
The first four lines are from the start of the navigation until 50 rows are painted, in 5 or 9 tries. A change is timed from its frame to the end of a listener that reads `rows`, in about 100 tries. Zero's client was not measured.

| median, and worst, in ms | 10,000 rows | 100,000 rows |
|---|--:|--:|
| A first sync | 400, 407 | 1,911, 1,942 |
| A reload | 148, 208 | 952, 1,189 |
| A new tab, from the store | 208, 229 | 1,192, 1,308 |
| A second tab, from the leader | 208, 221 | 1,115, 1,282 |
| An update | 0.6, 4.1 | 1.0, 10.7 |
| An insert | 0.6, 2.5 | 1.7, 11.1 |
| A deletion | 0.7, 2.7 | 1.6, 6.0 |
| The heap, in MB | 5.7 | 47.4 |

The core takes 13.6 KB with gzip, and 19.4 KB with IndexedDB and tabs.

**A change misses its target of 1 ms at 100,000 rows.** An update now copies one array where it copied three, and a window is no longer sorted again. The [earlier 2.5 ms](own-client.md#figures) was in Node, and the old code was not timed here, so the gain is not known.
About 0.6 ms does not depend on the size, and has not been profiled. An insert or a deletion still copies three arrays twice. Splicing the private one in place, and building `keys` only when it is read, would leave one.

`8fa16be7` then copied each array once. [The next run](results/performance.md#speed) met the target at the median, with 0.5, 0.5 and 0.7 ms for an update, an insert and a deletion. Its node was built without LTO.
The host was faster that time, as the update shows, whose code had not changed. So the change's own gain is that an insert fell from 1.7 times an update to 1.0, and a deletion from 1.6 to 1.4.
Four more runs, of `9b766a89` on a busy machine, all met both targets at the median. A change took 0.4 to 0.7 ms, and 6.0 at worst. The slowest of 36 reloads of 10,000 rows took 168 ms. [The manual](../docs/performance.md#in-the-browser) has the three that took turns with Zero.

Zero's client holds 100,000 rows in a sixth less memory. Ours keeps each row both as text and parsed, which is the likely reason.

The first try ran on a test cluster, and never ended. Its debug nodes send pages of 2,000 bytes, which is the likely reason.

## Tests

`test/tabs.test.ts` runs a copy of the client for each tab in a model of a browser, with eight planted faults. `test/live/tabs.test.ts` judged 872 rendered and 321 saved states in one run in Chromium. Its full disk is imitated.

- No seed noticed a follower that took an earlier state, since the model's lagging nodes always say that they are behind. It took a step in which all tabs freeze, and a new one resumes from the store on a node that does not.
- At first every planted fault was "noticed", by timers that the model's crashed tabs had left running. The unpatched run failed the same way, which showed it.

## The back-off

A wait of anything up to 3.2 s made [a change 2.3 s late](promises.md). The mean wait sets the load on the nodes, and the longest sets the lateness, so a full range pays twice. It is needed only at first, to spread clients out.
These figures are from drawing the waits of 150,000 clients, scaled to 1.5 million. No fleet was run.

| wait | latest after an outage of 12 s | attempts a second then | latest after 60 s | attempts a second then |
|---|--:|--:|--:|--:|
| 0 to 3.2 s, as before | 3.2 s, and 14% over 2 s | 0.9 million | 3.2 s | 0.9 million |
| 0 to 1.25 s | 1.25 s | 2.3 million | 1.25 s | 2.3 million |
| **0.75 to 1.25 s, and after 15 s 1.35 to 1.85 s** | 1.25 s | 1.5 million | 1.85 s | 0.9 million |

So a short outage does end with 60% more attempts a second. No schedule has everybody back in 1.25 s with under 1.2 million.

## Second reading

A model that had written none of it read this, and the client's side of [narrowing](narrowing.md) and of [opening on the channel](opening-a-query.md). The model of the engine gained narrowed windows, `grows_from`, `page` frames and restores. Each bug has a test that failed first.

| bug | cure |
|---|---|
| After a change of claims while offline, the old rows were saved under the new claims. | They need a checkpoint from a link that opened with those claims, or are withdrawn. |
| New claims were not sent if the channel's only named shape was still waiting for its `page`. It stayed live with the old ones. | Such shapes count. |
| On demand, rows were missing where a filter met NULL. TanStack DB's arithmetic takes it for zero, and its `in` ignores it in the list. | The SQL says the same. |
| A leader that was frozen through a restore woke, answered an old request, and put undone rows back on another tab's screen as live. | A follower heeds only the leader that it last heard of. |
| A leader that was frozen or closing took a sign-out's erasure for an eviction, and wrote everything again. | It pauses before it refills, and listens until its last write has ended. |
| A window that had grown was saved only with its last limit, so a reload, which asks for the first, showed nothing. | With a store, the first stays open. That is one more subscription for each such list. |
| `grow` resolved without growing if the larger window was withdrawn in the task that brought it. | It waits again. |
| On demand, a request for rows that were there waited for a longer list, and failed with it. | Each waits for its own limit. |

Two cures for the first were rejected on paper. Any checkpoint after the `token` frame will not do, since it may have been on its way. Withdrawing at once would never let a token with a nonce finish a sync.

These guesses were wrong. `#losesNothingBy` does not strand a follower that is ahead of a restored Postgres: it takes over, and refetches. A window can grow from a saved position, from a follower, and while its leader crashes.

| changed test | why |
|---|---|
| `the_speed_of_the_client_in_chromium` is deleted | It was ignored, and never ended on a test cluster. `test/live/speed.test.ts` says how to run it by itself. |
| "a small query opens on the channel" begins with 10 rows, and not 50 | Fifty do not fit in its cluster's pages of 2,000 bytes, so the node rightly sent the client to HTTP, and the test failed. |
