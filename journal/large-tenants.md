# Narrowed queries in large tenants

Kestrel's users see about 1,000 rows each. [A support desk](../tools/benchmarks/sweep/README.md#the-support-desk) was added to the sweep to see what [lenses](lenses.md) cost users who see 100,000 or more. This entry has what it showed, and the four changes that followed.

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

- A scope still hears of every change to its tenant's rows.
- A window or a count over more than 4,096 groups gets a subscription of its own, and costs what it did.
