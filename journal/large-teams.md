# Lenses are not for large teams

[Lenses](lenses.md) made screens 2.4 times cheaper than a subscription for each query. But each lens tests every row that its user may see, and crosses each gap alone. So a transaction cost its rows times the team's members, in time and in memory. Kestrel hid that, since it spreads its commits over small teams. Two models' reviews of `abec9e5b`, of derived queries and of the limits, showed it in [eight scripts](bugs/large-team-costs-members-times-rows.md).

This entry ends the regression. It does not reach the floor, at which members count only through the writes to their sockets.

## The options

The first four figures are from a model's trial on `abec9e5b`, in single runs on a busy machine. They are the engine's CPU for a backfill of 100,000 rows under 200 counts, which took 26 s.

| option | backfill | why not |
|---|--:|---|
| Never derive | 0.6 s | Screens take 40% more cores and 75% more memory. |
| Give up when the gap comes | 12.6 s | The new subscriptions must catch up across that very transaction. |
| Index lenses by their guards and fences | not built | It rebuilds the engine's routing, and counts and moves gain nothing. |
| Share equal lenses | not built | One personal team makes every member's lens different. |
| **Give up beforehand, by the team's weight** | **0.4 s** | Chosen. |

## What is weighed

A scope's weight is the sum, over its groups, of the group's rows times its other readers on the worker. That is how many tests would be repeated if every row were written. Each takes one or two microseconds, so the bound of 500,000 is about a second.

The trial differed in five ways, each of which left a case open:

| the trial | now | the case |
|---|---|---|
| It counted the scopes that read a view, and remembered crowded views for good. | It counts the views that hold a value. | Members who have their own subscriptions keep their views. So the count does not fall when they leave their scopes, and nothing need be remembered. |
| It took the planner's mean for a group's rows. | It takes the row cache's count, and the mean only for a group that is not there. | With the mean, 60 scopes stayed derived where 5 should have. |
| It exempted any scope with a key of its own. | It takes the lightest of the plan's routes. | `org_id = $1 AND (NOT private OR author = $2)` has a key, which all colleagues share. |
| It counted one user for a scope. | It counts the scope's channels. | A whole organization shares the scope of `org_id = $1`, with a lens for each member. |
| It also gave up past 256 readers, whatever the rows. | There is one bound. | One small project that everybody sees would have taken every user's lenses away. This is reasoned, and was not measured. |

A scope is weighed when it is first used, when its channels have doubled, at each gap, and every 20 s. The last covers teams that gain rows or members, and the members who came first. Those move by the mechanism that moves a client to better access paths, so they wait for nothing.

The trial loaded the scope's views before it chose, which charged nobody and doubled a resume's work. Now the scope is weighed after its first sync or its first catch-up has loaded them.

## Crossings and backlogs

- **A worker has 16 turns for crossing gaps,** and a lens that waits 250 ms gives up. The trial had four for each gap. With four, one user's screen of twelve lenses would lose eight of them whenever a grant's rows came slowly from Postgres. A turn reserves four pages, and the events stay charged until the client takes its next chunk.
- **A lens that lacks over 256 of its scope's transactions gives up.** Its scope's hot rows used to be weighed against its own few rows, which caused needless refetches. Transactions are counted across pages of catch-up, since a page of wide rows has fewer than 256.
- **A window keeps keys, and looks rows up in the row cache,** even over many groups or with `replica=full`. It keeps whole rows only if that cache lacks them, within `--window-bytes`.

## What went wrong on the way

- A lens that gave up beside its own hot row brought no word of the heat. Its subscription noted heat only in pages that it had already taken, so it could have stayed late for 30 s. A feed that is catching up now looks at its subscription's tail.
- A channel went on reporting a query as derived after it had moved, which the test of the earlier members showed.
- The first version weighed every route in full. For `assignee_id = $1 AND project_id IN (…)` that looked up 512 groups of a large view to no purpose, and weighing was about 1% of a profile of screens.

## What it cost

`screens/5` for 25 s, in turn with `abec9e5b`, on a 32-core EPYC VM that ran nothing else. This build had no other change, and still weighed every route. Every run was exact. The clients' own cores show how noisy each run's host was.

| | `abec9e5b` | with this change |
|---|--:|--:|
| engine cores | 4.71, 5.00, 5.51 | 6.05, 4.81, 5.91 |
| of which serve nodes | 2.71, 2.81, 3.12 | 3.62, 2.94, 3.54 |
| the clients' cores | 1.11, 1.22, 1.36 | 1.36, 1.07, 1.32 |
| p99 of the worst 10 s, in ms | 34, 34, 42 | 31, 22, 32 |
| GiB | 6.5 to 6.6 | 6.5 to 6.6 |
| gates | all passed | one passed, one missed `patience`, and one was void |

**For the same cores of the clients, serve nodes take about 15% more, and the engine about 8%.** The aim was 5%. The trial had found no cost at a twentieth, where Kestrel's large team has a quarter of the members. At a tenth, 1.9% of the queries that are opened get a subscription as `large_team`.

With [the other fixes of `abec9e5b`'s bugs](bugs/README.md#the-bugs-of-abec9e5b), at `d7f0620a`, three more pairs of 20 s gave 4.68 and 4.70 cores before, and **5.15 and 5.17 after, which is 10% more.** All of that was on the serve nodes, at 2.65 and 3.07. The p99 of the worst 10 s was 26 and 30 ms before, and 17 and 24 after. The first pair was on a noisy host, with 6.66 cores in a void run, and 6.40. Every run was exact, and the new build passed every gate in all three. So weighing only the cheapest route won back nothing that shows.

## What is left

- Members still count in three cases: a filter with no key, a count over a transaction of more than 16,384 rows, and an import into a team that had few rows.
- A large tenant's users go back to subscriptions of their own, and so lose what [lenses gained for their first screens](large-tenants.md).
