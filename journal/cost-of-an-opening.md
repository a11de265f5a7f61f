# The cost of opening, resuming and taking over a query

## The problem

[At `c11c7339`](time-at-c11c7339.md) an opened query cost 1,257 µs against a goal of 250, and Kestrel's screens open 7,500 a second. A takeover cost about 75 µs for each query, where 10 would be enough. On the support desk a resume cost two to three times what it did at `4bf6f264`, and a small tenant's first screen took 52 ms in place of 30.

**None of those goals was met.** A takeover fell from 65 to 44 µs. An opening at a tenth of the size went from 2,626 to 2,489 µs, which is within the noise.

Unless a line says otherwise, each figure here is from one run on a 32-core VM with a load average of 80 to 200, in a build with frame pointers and no LTO. Shares of one profile are comparable. Times from two runs are not, within about 20%.

## What the profile showed

The first guess was that a query's texts were most of its cost, since they were copied, encoded or hashed a dozen times. That was true of a takeover, whose code stays in the cache. It was false of an opening, where every step is cold and takes five to eight times what it does in a benchmark. Binding a recipe takes 3 µs there, and 14 to 28 µs on a worker.

This is an opening at 3,750 a second, with the changes below and before `e5ef13d5` made a lens's reads cheaper. The load was `screens/10` with `--phases`, and with `NAVIGATES_EVERY` at a fifth.

| | µs |
|---|--:|
| reading the rows, of which counts are 56 | 178 |
| deflate | 60 |
| finding the template and the scope | 36 |
| encoding the rows, and the page's schema | 35 |
| closing the query that it replaces | 9 |
| links, wake-ups and the rest of the serve nodes | 272 |
| edges | 241 |
| stores, which is nearly all fills | 137 |
| NATS and the producer | 83 |
| **all** | **1,051** |

On a quiet machine, `screens/2` gave 977 µs at `9e18d8ca`, which lacks the last of the changes.

## A shape is a shared text and its values

| option | verdict |
|---|---|
| Make each text in `Shape` an `Arc<str>` | Not built. It changes 70 files, threads would contend for the counts, and the link would still encode every field. |
| Send each text once on a link, and then a number | Not built. Both ends would keep a table for each link. Copying 600 bytes is a small part of what is left. |
| **Keep `Shape` for planning, and make `KeptShape` a text that the process shares, with a few bytes of values** | Chosen, in `4657136c`. |

The text's digest finds the template, and with the values it names the subscription and the scope. The edge's record, the link and the worker all hold that form. A worker makes a `Shape` of it once for each admission. A filter that a proxy has written out counts as a value, so those shapes share the rest. It is no longer compressed, so such a subscription keeps its whole filter, where it kept about 40 bytes.

These are microseconds for each of 90,000 queries, from the samples of the 2.5 s after a serve node's kill in `screens/10`. They include that time's ordinary reconnections.

| | `40393311` | `53d1f71c` |
|---|--:|--:|
| the edge unpacks and encodes | 8 | 2 |
| the serve node decodes | 11 | 2 |
| the worker keeps the shape | 5 | 1 |
| planning and admission | 20 | 17 |
| reading windows | 21 | 22 |
| **all** | **65** | **44** |

## An opening waits for the source first

Every signed stream begins after a fresh reading of Postgres's position, so that a member who was just removed gets no rows. That is why an opening of held rows costs NATS, the ingester and Postgres anything. A node asked again as soon as it had an answer, so at 750 openings a second most had a reading of their own.

| option | verdict |
|---|---|
| One wait for each token | It breaks that rule for a permission that is in a table. A new test opens such queries on a channel. |
| A pause of 2 ms for each caller that shared the last reading, up to 12 (`83dad6c6`) | At 375 openings a second on a node the pause never grew, and nothing was gained. |
| 6 ms for each caller but the first, up to 12 (`c8d289d4`) | Four agents of the support desk then fell into step with it. A further query took 12.9 ms in place of 5.5. |
| **1.6 ms for each caller but the first, up to 8** | Chosen. A lone client never waits, and from about 750 openings a second a node makes 125 readings. It was not timed under load. |

A query now has that wait before it takes any turn. It is then planned, read and encoded in one poll, and gets a task only if something makes it wait. That gained less than hoped, since a worker's queue of arrivals makes half or more of them wait.

A new token also waits for a check of the primary, and those are 50 ms apart after a burst of 40. The desk's agents sign in one after another, and so each waited a whole interval. The burst is now 600, which keeps the same average over half a minute. A node with more than 20 new tokens a second for longer than that still waits as before.

| a small tenant's first screen, typical ms | `4bf6f264` | `40393311` | afterwards |
|---|--:|--:|--:|
| one pair of runs | 39 | 96 | |
| a later pair | 52 | | 70 |

What remains is the check itself, which is a new connection to Postgres. Reading the rows during the check would hide it. That was not built, because the position would then come from another call than the check, and perhaps from another leader.

## The desk's resume is not dearer in all

The resume had seemed to cost two to three times as much. But the release keeps each absent agent's subscriptions running, and reads their new related rows while nobody is timing it. A lens does that work at the resume, and a quarter of its cost there is fills from Postgres. The sweep now reports the absence too.

| µs for each agent, with `--quick` | `4bf6f264` | afterwards |
|---|--:|--:|
| 3 s away, over all tenants | 5,548 | 3,661 |
| the resume: small; large | 1,259; 1,548 | 2,884; 4,612 |
| a further query: small; large | 2,052; 7,584 | 1,139; 3,260 |
| a first screen: small; large | 16,437; 16,105 | 16,789; 13,973 |

So the two together are about equal for a small tenant, and a sixth more for a large one, if the absence costs the same for both. Advancing the lenses of absent users would move the cost back, and waste it on those who do not return.

## Smaller changes

- **A plan keeps the fixed text of its messages,** where each row escaped its table's and its columns' names again. That replaced a map of schemas which all workers locked, and which they overflowed. Encoding's share of the openings' profile was 1.5% before and 1.4% after, so the gain is within the noise. The time goes on the rows' own bytes and their sort keys.
- A page is written into one buffer, a grant has no second copy of its holder, and a user's filters are counted without following a pointer for each. None was measured alone.

## What was not kept

- **A takeover that announces no handles.** The client has them already, and it would save about 3 µs for each query. But the tests of takeovers see a move by that announcement, and it was not worth changing them.
- **Queries that stay unplanned until a change passes their guard.** By the profile it would save a quarter of an urgent channel's cost, since the reads remain.
- **Windows with related rows that are not read at a takeover.** They are 13 of the 22 µs of reads, because a lens must know its keys before it can watch them. It could watch the whole related table instead. But the first change to that table would then have every such lens read at once, and most applications' related tables change all the time.
- **Deflate at level 1.** [It takes a third less time and a third more bytes](storms.md), which is 2% of an opening.
- **A first screen on the channel.** The client asks for its first queries over HTTP, which is about 30% of a small screen's CPU. A socket that opens first would cost the user one or two round trips.

## What is left

No step of an opening is more than a quarter of it. The largest are the reads of counts, the edge's system calls, and the fills. The stores' time would be 7 ms for each query on unread data, so other openings probably cause fills too. Lookups by a query's own key in a large scope are the first suspect, and that was not checked.

A takeover cannot reach 10 µs while it reads windows. That needs a standby that follows the lenses with related rows, and so costs a share of every delivery.
