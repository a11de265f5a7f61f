# A client of our own

## The problem

At `2b732361`, `@sharedview/client` put Electric's clients on a channel by answering their requests itself. It could not see their state, so it guessed it from those requests: which stream had asked, whether its listeners had finished, whether a second loop of
requests was running. Ten of the README's eleven wrong answers came from those guesses or from the libraries under them, and the last round of patches had raised the count from eight. The package had 2,100 lines, and 2,700 lines of stories for its races.

The replacement owns its state. [`core.ts`](../clients/typescript/src/core.ts) lists its five rules. It takes 11.5 KB with gzip, where the old package took about 11 KB besides Electric's client.

## Decisions

**Pending edits over one published table.** The prototype kept a whole map of rows for each query, and the published table beside those. Here a query keeps only what has been accepted and not yet published, which is nothing except while a refetch holds the others back.
A row is kept once, with the columns of all the queries that hold it, and loses a column when the last query with that column lets go. Otherwise a store would keep a value that nothing updates.
An update is merged into that row, so the client needs no `replica=full`. The prototype asked for that, but an app's proxy need not pass it on.

**The server sends sort keys.** `rows` must be in Postgres's order, also for a named shape whose order the client has never seen. Only the last of these was built. The others were rejected on paper:

| way | why not |
|---|---|
| Describe the order in a header, and compare in the client | `Intl.Collator` is neither glibc nor the server's release of ICU. Every client would repeat the comparisons of numerics, intervals and dates before Christ. An enum can gain a label with no refetch, so the header would go stale. |
| Send each row's predecessor | A window remembers only its fence. The node would need every subscriber's rows. |
| Ask the node to sort when the client cannot | It costs a round trip before each checkpoint can be shown. |
| Send a key that compares as bytes | Chosen. The engine already had such keys, apart from the part that a library compares. |

The key is in the message that all clients share, and so `Plan::format` now covers a window's order. It is always sent, since a proxy would drop a parameter that asked for it. That adds 23 bytes, and four for every three of the key, to each insert into a window. I did not measure what that costs a node.
Its first part is a digest of the order. A new enum label shifts the other labels' ranks, so the client refetches when it meets a second digest. For `vi` and for an unknown glibc the library's own keys [disagree with its comparisons](bugs/long-texts-hold-up-a-sort.md). There the key is `null` and the client refuses the query, since a nearly right order would be a wrong answer.

**A member that ends with a 401, 429 or 503 makes the whole channel resume.** I first meant to let it leave and rejoin at `<cursor>_0`. But that offset has no witness, so a restore could pass unseen. Resuming keeps the cursor's check.
After three resumes in a row, the member is refetched, but only once a checkpoint shows that the others can go on without it. In an outage none can, so the rows stay on the screen.

**A ticket is renewed with `offset=now`.** That asks the proxy for no rows, and builds no offset. The node then compares the ticket's shape with the handle, and so notices another user.

**A synchronous `token` is called at each checkpoint.** An app that switches accounts and forgets `refresh()` then never sees another change of the former user. An asynchronous one may cost a request, so it is not polled.

**`patience` is for each query, and a store can set its default.** It began as one number. A TanStack collection and a SQL table cannot say that they are loading, so for them a query that is set aside looks like an empty result. They wait for ever instead.
The time counts from when publishing stopped. With a timer for each query, two that refetch in turn could stop it for good.

## Figures

One query of 100,000 rows and five columns, in Node 20 on a shared and busy machine, through the reducer alone. Each is from one run.

| | listing the rows again after each change | patching the last array |
|---|--:|--:|
| A change to one row, if nobody reads `rows` | 0.026 ms | 0.010 ms |
| The same, and reading `rows` | 49 ms | 2.5 ms |
| Memory for each row, as text and parsed | 693 bytes | 717 bytes |

The first line differs only by the machine's load, so about half of the gain in the second may be that too. What is left is copying three arrays of 100,000 pointers, which an immutable array cannot avoid. Taking in the first sync took 0.3 to 0.6 s, besides 0.2 to 0.3 s for `JSON.parse`.

## Tests

| | what it judges |
|---|---|
| `test/simulation.test.ts` | The whole client against a model of the engine, on a virtual clock. Sixty seeds judge about 57,000 results in 5 s. |
| Its twelve mutants | Each patches the source to remove one rule, or the discarding at a disconnection, and the simulation must then fail. |
| `test/{queries,network,saving}.test.ts` | Stories against the same model, with the same judge. |
| `test/live/faults.test.ts` | Nine clients against a cluster. One run judged 8,959 published and 2,104 saved states at their positions, through 114 cut pages, 172 cut links, 115 reopenings, four migrations, two killed nodes and a silent one. |
| `test/live/{access,values,browser}.test.ts` | Tokens and tickets. Types, and nine orders. Pages in Chromium. |

**What went wrong on the way**

- The prototype's tests could not tell when the discarding was removed, and mine at first noticed in only one seed of 54. Replaying a change twice is harmless. It goes wrong only if the next link's first checkpoint is *earlier* than what was kept aside, which takes a node that lags. With a step that does just that, the first seed notices.
- A story failed over POST for a reason that it was not looking for. A function that signs a token for each call had the channel reopened at every page. The channel is now sent a token only when one is due, or its claims differ.
- `Page.setWebLifecycleState` does nothing to a page under Playwright, so the test of a frozen page passed without freezing it. It now stops the script with the debugger, and waits to hear that it has.

## Where the old package's tests went

All of `tests/clients/package*.mjs` and `channel*.mjs` were deleted, with their drivers in `cluster/channels.rs`. The parts that concern React, TanStack DB and PGlite are in `test/pglite.test.ts` and `test/live/adapters*.test.ts`.

| old scenario | now |
|---|---|
| `channel.mjs`: late joins, windows, cut responses, the fall back to POST, shapes that come and go, killed and silent nodes, a `TRUNCATE` that refetches one table | `live/faults.test.ts`, with the plain Electric streams that must also outlive the silent node |
| The same: tokens that expire, a proxy that refuses, a proxy that is down | `live/access.test.ts` |
| `channel-browser.mjs`, `channel-page.mjs` | `live/browser.test.ts`, with the same workload and control. The client does not pause in a hidden page, so the page is frozen instead. |
| `package.mjs`: another user's token, numbers that are equal as doubles, a renewed token, other claims, a POST refused for expired tokens | `network.test.ts` |
| The same: an unreadable frame, a frame slower than a heartbeat, a resume with no member left, one shape too many, a shape too long for a frame | `network.test.ts` |
| The same: a delivery that no string can hold | `network.test.ts`, for a response. A channel's changes are no longer joined into one string. |
| The same: a stream that is aborted, refused, backing off, or waiting for its user to sign in | `queries.test.ts` and `network.test.ts`. Its status says so, and it holds nobody up. |
| The same: two streams of one URL | `queries.test.ts`, where equal queries share one |
| The same: a stream is absent while its listener or its `onError` runs, or its own code fails | The client waits for no listener. The simulation has one that never ends, and `queries.test.ts` one that throws. |
| The same: `liveSse`, lifted handles, `forget`, hidden pages, parameters that change | No meaning. They were states of Electric's client. |
| `package-doubts.mjs`, `package-sharing.mjs`, `package-restarts.mjs`: telling streams and their second loops apart | No meaning, since the client makes every request itself. What remains is a response that comes late or after an abort, which is rule 2. The model answers such requests. |
| `package-restarts.mjs`, `package-pglite.mjs`: a store that is closed between pages or transactions, or is busy at a refetch | Rule 4. The simulation and `live/faults.test.ts` reopen at random moments, and `saving.test.ts` has a busy store. |
| `package-subsets.mjs`, `package-rereads.mjs` | No meaning, since the client loads no subsets. A page that a refetch overtakes is rule 2. |

Thirteen of those stories were known issues that were expected to fail. Twelve were in `attach`, `fetchClient` or `refetchUnfinished`, or in using the package without them. The other showed Electric's client keeping a subset from before a refetch. That is still so, and is now [a risk of `--electric-subsets`](design/subsets.md), with an expected failure in `electric-subsets.test.ts`.

Readers of the old package had also written nine scripts, which are not in the repository:

| the script showed | now |
|---|---|
| A new token is served the old user's changes | `network.test.ts`, `live/access.test.ts` |
| A channel over its limit stalls every shape | "one query too many is refused alone" |
| A checkpoint goes back on a node that lags | "a resume names the last checkpoint", and the simulation, whose nodes lag |
| A large row never passes a slow link | "a frame that takes longer than a heartbeat arrives" |
| A huge transaction is dropped in silence | "a response that no string can hold is a refetch", and "a transaction that no string can hold arrives whole" |
| An aborted stream silences checkpoints | "a query that is closed holds nothing up" |
| A checkpoint is announced while a shape is left behind | Every judged checkpoint, and "one query that keeps ending" |
| A checkpoint is announced before an SSE stream has it, or while a subset is ahead of it | No meaning. Those were Electric's event streams and subsets. |
