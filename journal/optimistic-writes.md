# Optimistic writes

## The problem

An edit made offline was lost, and one made online was shown only when it came back. TanStack DB's own guesses changed one collection, and could outlast their result by 4 s. The first version landed in `63a5f555`.

## Who numbers the writes

The API raises a number in each write's transaction, and the client follows that number as a query. The question was whose number it is. Only the last of these was built.

| way | verdict |
|---|---|
| A receipt for each write, as with an idempotency key | The client would follow a table that grows with every write, or a window that other devices can push its receipt out of. |
| One number for each device, given out by the store | A power cut, or a backup restored on a second phone, gives a number twice. The API then drops a new write as a repeat, and nobody is told. A write could not be numbered while the store fails. |
| **One number for each page load** | No number is given twice, whatever the store does, and no tab waits for another. It costs a row for each page load that writes. |

One narrowed query for each writer would spare following old rows, but a session's first write would then wait for the engine.

## What settles a write

Only the writer's row does, and never the API's answer. An answer can be lost after a refusal, which would then pass for a success, so the row lists the refusals. A 4xx from a proxy settles nothing either, since an earlier request may still be applied:
the client asks the API to record it. So any tab may send any write at any time, and the writes need no leader.

## Where guesses go

| way | verdict |
|---|---|
| Apply them to the published state, and undo them before each step | The store's writer and other tabs read that state at any time, and would save guesses. |
| A second state | Twice the memory. |
| **Lay them over each result as it is read** | The core, the stores and the tabs know nothing of them, and an app without writes bundles none of it. |

The client does not know a named shape's filter, so a guess says which shape gets a new row. It evaluates a small part of SQL for a query's own filter and order, with a fourth truth value for "only Postgres can tell".

Every guess runs again at each change of rows. These are the processor times of one `run`, with a listener that reads `rows`, from one run in Node 20 on a busy machine:

| writes pending | 100 rows | 100,000 rows |
|---|--:|--:|
| 10 to 100 | 1.5 ms | 3.9 ms |
| 900 to 1,000 | 1.9 ms | 23 ms |

The last is probably one `indexOf` for each guessed row, and was not profiled. Writes go one to a request, so a thousand take a thousand round trips.

## What the simulation found

`test/writes.test.ts` runs tabs that crash, freeze and change their user, against an API that loses, delays and fakes answers. Each write leaves a mark of its own, so a row shows what was applied and how often.

| seed | fault | cure |
|---|---|---|
| 0 | A 200 from something that was not the API let a later writer's write overtake. | A write waits until other writers' earlier ones are settled. Within one writer, `after` does that. |
| 15 | A confirmed write vanished after a reload. A tab that saved nothing, since the user had signed out elsewhere, removed the write while older rows stayed in the store. | That tab's `saved()` erases those rows. |
| 43 | A tab that had been frozen gave a new tab rows from before a write that was already removed. | The store keeps the position of the last removal, and earlier rows count as loading. Eight seconds of being live below it mean a restore. |
| 103 | A tab crashed between saving a write and announcing it, so a third tab sent a later one first. | A tab announces all that it knows. |
| 331 | A write that was made before the first token was given to the next user. | It asks for the token at once, and fails if `refresh()` comes before the answer. |
| 697 | A user signed out and in again, and got older rows from a tab that had been frozen, so a confirmed write vanished. | Signing out raises the floor of seed 43 to the last confirmation. |

Reading found two more. An app's `user` can still name Ada when its token is Ben's, so each write keeps whom the token named. And a connection that died inside `applyWrite` would have ended the API's process.

In `test/live/guesses.test.ts`, Postgres judges the guesses: what thirteen queries show before some random writes are sent must be what they have afterwards. `test/live/writes.test.ts` runs in Chromium while tabs and nodes die. One run, on a single node, judged 346 states, of which 204 had pending writes.

## What a second reading found

The simulation's API took its user from the write's own token, its tokens came at once, and it had one kind of store. Each of those hid a fault.

| fault | cure |
|---|---|
| An API that knows its user by a cookie applied Ada's write as Ben's, once he had signed in in another tab. | The write names its user, and the API compares. No check in the client could do, since it cannot see the cookie. Binding a writer to its first user would leave the first write open. |
| As Ben replaced Ada, a write during `refresh()` was kept for Ada and sent at her next sign-in. One that itself made the client notice Ben, as a delayed autosave might, was sent as his. | Either user may have made these, so they fail. After nobody, or if the user stays, they go on. |
| With `user`, a write that Ben made before his token had come was marked as Ada's. It held up all of his writes for good, across reloads. | A token from before the change of `user` marks nothing. |
| A write that was made while a store with `load` was being read waited until some row changed. | The sender wakes when the writers' rows become known. |
| A write that was made while nobody was signed in vanished at the next sign-in, and its promise never settled. | It fails. Giving it to that user would guess who had made it. |
| `1.5` in a guess's `bigint` column made `rows` throw for as long as the write was pending. | The guess parses its values, and so fails by itself. |
| A count ignored its `FILTER`, groups were ordered by the browser's collation, a column that an insert left out was not NULL to a filter, and a count with no other query of its shape took `true` and `t` to differ. | The test that Postgres judges has each of them now. |

These guesses were wrong. Writes that a restore undoes before their confirmation are applied again, in order. A store that `c0b884c6` had filled with 100,000 rows and a window resumed with 1.8 KB and no download.
By reading, the other direction was unsafe: a leading tab of that build would have taken an aggregate or related rows for plain rows, on a new tab's behalf. The tabs' protocol is now 2, and a saved aggregate has a `kind`.

## React, types and the demo

- The provider keeps closed queries, and at most 20, since a search box makes one for each key and a user may have 100.
- A server's state is given to the provider, and not to `createClient`. A framework runs the page's modules on the server too, where such a client would have connected. A client with a store does not resume from it, since a cached page could replace newer rows. That made the page go blank after hydration, so the provider now shows the server's rows until the client can replace them all.
- A list's growth was remembered by its arguments, so one that was opened afresh stayed `isLoadingMore`. A component that mounted after `close()` threw, which a test showed only on an overloaded machine.
- An endless list as pages between fixed rows was rejected on paper: a page that overflows its limit leaves a gap. The hook grows one window, and the demo slides two.
- `sharedview types` plans each shape without its filter, which changes no type and may need a user's values.
- In the demo, joining a team adds 250,000 rows to a count. With a release build that costs the node about 0.4 s of processor time for the count, and as much for each column whose status is rare. The backlog costs 10 ms. On an overloaded machine the button took 4 to 14 s, so it now shows that it is waiting.

| changed test | why |
|---|---|
| `examples/boards/check.mjs` is replaced by `check/` | The app is new. It still judges every state against Postgres while each node is killed, but leaves out states with a pending write or a search. It scrolls 50 screens, and not 200, and has no slider to jump with. |
| `tutorial.mjs` expects three first syncs, and not two, and counts those on the channel too | The third is `writers`. It also writes while offline, and grows the list. |
| React's tests in `adapters.test.ts` give the provider `keep={0}` | They assert that a query closes with its component. |
| The model's rows have the engine's keys | A guess builds its row's key. |

## One user in two organizations

Without `user`, a write that was made offline in one organization went out with the next token that had the same `sub`.

| option | verdict |
|---|---|
| Hold it if any claim differs | Not built. A new role or session id would strand writes that cannot be replaced. |
| An outbox for each organization | Not built. It would change the owners of stored writes. |
| **Record the claims that name an organization, and hold the write while they differ** | Chosen. Later writes wait behind it, `writes.error` says why, and it can be cancelled. |

The claims are known by their names, so an app whose claim has an unusual one must still put it in `user`.
