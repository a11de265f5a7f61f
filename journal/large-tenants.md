# Narrowed queries in large tenants

Kestrel's users see about 1,000 rows each. [A support desk](../tools/benchmarks/sweep/README.md#the-support-desk) was added to the sweep to see what [lenses](lenses.md) cost users who see 100,000 or more. This entry has what it showed, and the four changes that followed.

## What it costs

`sweep --scenario tenants`, with `4bf6f264` and with this entry's changes on `b6604a1b`. Each ran once, on 16 cores of a quiet 32-core EPYC VM. The figures are µs of the engine's CPU for each unit, and every answer equalled Postgres's. Related rows as lenses, resting lenses and the row cache are in the new figures too.

| old → new | tenants of up to 2,000 rows | of 20,000 to 500,000 | of 100,000 in 7,142 inboxes | aim |
|---|--:|--:|--:|--:|
| a tenant's first user | 20,689 → 20,057 | 451,691 → 376,871 | 515,342 → 413,288 | |
| a first screen | 11,252 → **8,927** | 153,043 → 22,247 | 81,822 → **33,218** | a quarter |
| a further query | 1,596 → **749** | 286,498 → 19,393 | 53,210 → **25,247** | a quarter |
| a resume after 3 s | 648 → **2,223** | 731 → **3,337** | 702 → **8,338** | as much |
| a grant to one agent | 23,751 → **21,371** | no figure → 1,220,872 | no figure → 640,092 | a quarter |
| a grant to all, for each | 3,697 → **4,033** | no figure → 191,790 | no figure → 455,872 | a quarter |

**The bold figures miss their aims.** So does a delivery, at 292 → 268 µs where the aim is half. The others' p99 beside the grants was 43 ms. The old build's run was stopped before its first large grant had ended. Derived queries did not yet linger. At `4bf83f8d`, where they do, one run on 8 cores gave **1,627, 2,471 and 1,486** for a resume, 671 for a small tenant's further query and **314** for a delivery.

On a busy machine, with a largest tenant of 150,000 rows, a grant to its 40 agents took 2,615 ms for each in the old build and 61 ms in the new, and taking it back 2,103 and 30 ms. A grant to one took 1,228 and 505 ms, since it is the first to read those rows from Postgres. In the old build the last agent had the grant after 91 s, and in the new after 5.8 s.

Runs under `perf` on the busy machine show what this entry's changes gain by themselves, before the margin and with related rows still as subscriptions. In the large tenants, a first screen went from 106 to 43 ms, and the count of all rows from 78 to 7 ms. **A grant to all went from 1.0 to 2.2 s for each agent.** The profile was of the store's reads. They had a move's priority, which could not fill the row cache or sort in it. A gap is now crossed with a resume's priority.

## A scope gets a gap for a large transaction

A scope read, routed and decided every row of a grant, and put them in its tail. Each lens then read four pages of those before it gave up on them and read its own result twice.

Now a scope is a kind of subscription of its own. Once a move has over 512 rows or 4,096 groups, or a transaction over 4,096 events, [the engine stops](../crates/engine/src/gaps.rs), and gives the scope one event with no rows. [The lens](../crates/lens/src/crossing.rs) lists its groups before and after, and reads those that differ or were written:

- A window reads their first rows on each side, and takes them as an ordinary transaction. It reads its other groups only if rows leave it.
- An aggregate is sent one difference for each of its own groups, and no rows.

| option | why not |
|---|---|
| No scope gets any moved row | It is the simplest. But most moves are one project, and a dozen lenses then each make three reads for what one read and a few tests do now. Estimated, not built. |
| The scope holds only the views, and lenses are routed by their own keys and fences | See [below](#what-is-left). |
| The gap lists the groups that moved | It would serve shapes with an `OR` between keys, or a second subquery. Those now read all their groups on each side, and so get a gap only past 4,096 rows. Not built, for lack of time. |
| An aggregate refetches, as its own subscription does | A round trip, and the screen is blank meanwhile. |
| **A gap, and a comparison of the lists of groups** | Chosen. |

Every reader of the changed view pays for a gap. With `assignee_id = $1 AND project_id IN (…)`, a project of 1,000 tasks would send one to 40,000 members, of whom few gain a row. So the bound is multiplied by the number of the readers' own keys.

The numbers come from an estimate, 3 µs a moved row for a user's lenses against 1.2 ms for their reads. No other values were measured.

## Counts share tallies, which are kept by their readers

A derived count read every row, and gave up after eight pages. The engine's tallies could not serve it, since the log is not sifted for a query that has no subscription.

| option | why not |
|---|---|
| Give up sooner, to the engine's tallies | It costs what `4bf6f264` did, at every grant too. |
| A tally for each group | A tenant with 3,000 small projects gains nothing. |
| A tally for each view | The lens would have to know the views, and a project may be in two teams. |
| **[Parts](../crates/serve/src/narrowed/tallies.rs) that split whenever a user reaches only some of one** | Chosen. They become the teams after a few users, under any permission. |

A reader takes a tally to their own position with the changes in between, which the row cache has. So nothing is done for a tally at a commit. A part that splits is read again, although the smaller side could be subtracted: that side has rows which the reader may not see.

## A shape's plain conditions need no views

With `deleted_at IS NULL` or `NOT is_private OR author_id = $1` beside its subquery, a lens asked the engine about every row, and the engine evaluated the subquery again. A row of a group that the scope reaches satisfies that subquery already. So the list of groups is now exact, and the lens tests the rest itself, before the client's filter.

The client's filter is still not given to the row cache for such a shape. The time of that read would tell about hidden rows.

A query that names its groups, such as one thread of messages, no longer lists the scope's. So its scope may have any number.

## A window over many groups has a margin

A read costs about 1 µs for each group, and a window read whenever a row left it. With over 64 groups it now keeps all its rows whole, and 16 more. In a test of 500 commits that each move up to three of its first rows, fewer than 30 read anything. It takes about 13 KB in place of 1.5, which is why windows over few groups have none.

## What is left

- **Small tenants are bound by Postgres, and not by lenses.** 72% of a first screen was outside the worker, most of it in the fills of the user's own groups, their markers in the log, and the threads that each wakes. About two thirds of a delivery was outside it too, mostly in what each commit costs ingest, the log and the store.
- **A scope still hears of every change to its tenant's rows,** and wakes its channels. The way in which a scope holds only the views, and each lens is routed by its own key or fence, was not built. Gaps take its place for moves only. A tenant with thousands of users online and only personal queries may therefore cost more for each commit than it did. That was not measured.
- A scope reads every queryable column, so wide ones are not left out of the log.
- Two users' searches for the same term each test every row. Only counts share that work.
- A shape with an `OR` between keys, or a second subquery, has no tallies. Its counts give up at a gap if they need over eight pages.
- The first order by collated text in a large group took more CPU than before, 49 against 39 ms for each of 100 agents. Readers who had waited 250 ms for the cache's sort went to the store, which sorted the group again.
- No mechanism of the engine could be deleted. Queries without a named shape still use its summaries, tallies and twins.
- A window or a count over more than 4,096 groups gets a subscription of its own, and costs what it did.

## Windows that are not derived are no better, and may be worse

Two scripts have windows with no named shape, which lenses do not serve. Each ran once, on a machine with a load of 45 to 75 on 32 cores, so only the CPU times are worth much.

| | `4bf6f264` | now |
|---|--:|--:|
| [400 filtered windows while projects change teams](bugs/moving-projects-makes-filtered-windows-late.md) | 2.4 s, and 4.0 s of CPU on 1.5 cores | **5.3 s, and 6.2 s of CPU on 1.1 cores** |
| the same without filters | 0.7 s, and 1.5 s of CPU | 1.3 s, and 1.6 s of CPU |
| [3,000 different windows in a storm](fair-shares.md#filtered-windows-share-a-storms-pages) | no result in 100 s | **12.3 s** |

A node with so few queries has one worker, where the old engine gave a storm up to four threads. That may explain the time, but not the CPU, which was not looked into.
