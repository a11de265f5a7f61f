# A team's first rows, kept once

## The problem

Opening a window under a team of 50,000 projects listed and read all those groups. So did joining the team, and a resume did it twice: once for the rows, and once for the changes. Pages were shared only among windows
that asked at the same position, so a failover repeated the work for each position.

## What was built (`e22309aa`)

The writer keeps a *summary* for each large or popular view that a plan of windows reads: twice the rows that the plan's largest window wants, with up to a lease of versions. It is filled by fetches, which nobody waits for.

| under a team of 5,000 projects, groups of the team that are read | before, by the code | after, by `tests/engine/summaries.rs` |
|---|--:|--:|
| a first sync | 5,000 | 0 |
| a user joins, or leaves | 5,000 | 0 |
| a resume | 10,000 | 0 |

The user's own memberships are still read, and so are small teams with few readers, and projects that the team has gained since the last tick.

None of the alternatives below was built. They were decided by reasoning.

| question | chosen | not chosen, and why |
|---|---|---|
| When is a version in the view? | A version knows only when it was written and replaced. The view says when its group counted. | Closing versions when a project leaves scans the list for each move, and a project that leaves and returns during its own read needs further states. |
| Who fills it? | The writer, at its frontier. | A window's own page is nearly always from before the frontier, and the changes since then are gone. |
| How far does it reach? | One end for all positions, which only moves earlier. | With an end for each position, a missing old row could be either unread or beyond the end. |
| It runs out. | It is read afresh, and loses its history. | Extending it needs an end for each position. |
| A resume needs rows beyond the end. | The end is a *ceiling*. A window that reaches it tries the page again from the store. | A cut needs the position of every transaction that changed a row beyond the end, which a summary does not keep. |

Counts and sums can share `summary.rs`, which says which groups are followed and which are unread. `list.rs` is the fold.

## What went, and what did not

**Twins and quiet views went, and [had to return](#twins-return).** They served only windows with the very same rows. Now a transaction with over 512 watched rows cuts the window at the first of them. The window refills from its teams' shared pages, whose rows need
no test if the filter is only its keys, and its crossings are references to shared rows. The price is that each window works out its own difference, where a twin copied one, and reads its unshared groups as quiet views did.
My first version also cut windows of three rows, and a story showed the needless read. A window that is cut anyway before 512 events now takes the old way.

**Quotas and skimming stay.** I deleted skimming, and put it back after reading `a_window_that_catches_up_reads_few_rows_of_the_projects_that_came_beyond_it`: with whole quotas that resume reads all 4,000 moved rows. A summary begins at
the frontier, so it cannot help a cold node, an absence of over a lease, or a window with a filter. Skimming now ends in the same ceilings as summaries, so the stage knows only one way of being given too few rows.

## Times

One run of each, in release builds without LTO, on a machine with no idle core. The scripts are in `tests/known-issues/late`. The second row is `storm-of-different-windows` without the users' own teams.

| | `c4532aff` | with summaries and filters |
|---|--:|--:|
| 40 windows resume over 2 s, under a busy team of 50,000 projects | 2 to 4 s each, as recorded earlier | all current after 2.0 s, and one alone in under 0.1 s |
| a storm replaces 3,000 windows of the same 1,000 rows | 0.8 s | **2.9 s** |
| the same, each with a row of its own | 4.9 s | 5.8 s |

**I guessed wrongly that refilling would cost as little as a twin's copy,** and deleted twins before I had timed it.

Three windows whose filters match few rows took 950 ms of CPU, and the same filters with no limit 520 ms. The aim was at most 880.

## Twins return

A second model took over the regression. **The design that lost is `e22309aa`'s: refilling in place of twins.**

In a profile of the storm, over half of the time went on sorting each window's 2,000 crossings and looking up the shared event for each. About a quarter was the refill. So the plan was to share events between windows that have the same crossings, and to leave twins out.
Before building that, I added `AND id <> -5` to the filter. The storm then took **10 s, where it had taken 0.7 s.** Only a filter that is nothing but its subquery is cut and refilled. Any other window decides and applies every row,
and events are under a third of that. The regression was thus worse than the one workload had shown, and shared events could not have mended it.

Both were built, since each serves windows that the other does not:

- `2de463ce` restores twins and quiet views. Each worker has its own, so a storm runs one stage for each worker. That stage may be cut and refilled, which its `furthest` key allows for. Their threshold is now `twin_rows`, since the cut has taken the name `storm_rows`.
- `720b6bec` keeps each transaction's crossings and events for a tick. A window with the same crossings takes those events, whatever other rows it has. A twin now takes a reference to the events too, and not a copy.

| seconds for 3,000 windows of 1,000 rows | `c4532aff` | no twins | twins | twins and shared events |
|---|--:|--:|--:|--:|
| the same rows | 0.5, 0.6, 0.6, 0.7, 0.7, 0.8 | 2.9 | 1.0 | 0.4, 0.4, 0.5, 0.8, 0.9 |
| the same rows, and a further condition | 0.7 | 10.0 | 1.7 | 0.5 |
| each has a row of its own | 4.9, 7.5 | 3.4, 5.8 | 5.1 | 1.2, 1.2, 2.4 |
| a row of its own, and a further condition | 8.1 | | | 5.9 |

These are all the runs, with those above. No core was idle in any, and one window alone took 0.2 to 0.9 s, so differences of under a factor of two mean little. Twins alone were timed beside a build, and with no run of `c4532aff` beside them.
The last column's build also has that hour's other changes, to workers among them. Shared events were not timed without twins, but the third row has no twins, and so shows what they gain alone.

The last row [remains open](bugs/storm-of-large-windows.md#what-remains), and `storm-of-different-windows` now has that workload. Left to try: cut and refill such windows too, and test the page's rows.

**Why no test failed.** `storms.rs` allowed four units of work for each event, which is what the slow code took, and sorting and looking up an event was charged half a unit. The test again counts copies, with 200 rows, with 1,000, and with a further condition.
It allows one unit for each row: twins take 0.4 to 0.5. Windows with rows of their own are allowed 3.6, and took 4.1 before events were shared.

`resumed-windows-lose-ground` had been deleted because it passed, but no test had its workload: in `summaries.rs` the windows resume one at a time, and nothing is written meanwhile.
`forty_windows_that_return_to_a_large_busy_team_are_each_current_in_two_seconds` has it now, in simulated time, with a tenth of the projects and far fewer writes. It asserts the rows, the time and the groups that are read.

## Filters

A window's first three pages have no filter, and are shared. With a filter from the start, a thousand members who each hide their own tasks would make a thousand reads of the whole team in place of one. Later pages carry the filter.
Columns are not passed: a window's limit of 64 MiB and the ends of its pages count whole rows, and would depend on whether a row came from the log or the store.

## What the tests found

- A cohort held the same candidates as live delivery, under another meter, so the count of buffered bytes never returned to zero. The random test showed it, and a cohort now has its own.
- A row that changes project has a candidate for each, in the order of the groups. If the new one came first, the old one closed the wrong version. I found that by reading.
- The simulation catches four planted bugs, first at seeds 33, 36, 40 and 121. A fifth, which kept the rows of a project that had left a lease ago, survived 500 seeds and 400 of the random test.
  It is no longer planted, and `a_project_that_returns_after_a_lease_has_its_new_rows` has that case.

## Tests that changed

- `twins.rs` is now `storms.rs`, with the same workloads. The counts of copies went with twins, and returned with them. It asserts the rows, that a storm of 200 rows is served with the store away, and a bound on the work for each event in a storm of 1,000.
- `skimming.rs` is now `resumed_windows.rs`. Its seeds also tick and fill the caches, and it has eight more in which every team has a summary.
- The random test's storms have summaries as well as quiet views, and also run as a test of their own.

## Second reading

A model that wrote none of this read it. It found no wrong answer, and one thing without a bound.

**A page of catch-up took everything that the summaries had for its span.** A project's rows come again each time that it enters or leaves the team. After 400 flips of a project of 1,000 tasks, a window's first page had
400,000 events, where the store's way gave 5,000, and all its candidates were made in one step. Only the flips were limited, at 32,768 for a page of 1 MiB. The span now ends with the transaction that fills the page's memory for moved rows,
and the next page goes on from the summaries. Falling back to the store would have been simpler, but would have sent the busiest teams there.

The engine's test store ignored filters, so no window in those tests had met an empty page. It now leaves out every row that it may.

| wrong guess | why not |
|---|---|
| A filtered page teaches a cache that a group is empty. | It is never a stream's first page, so its range is bounded and nothing is learned from it. Rows that were left out are counted too. |
| `is_keyed` lets through a row with a NULL key, or one that a client's filter excludes. | No listed group has a NULL, and a plan with a client's filter is not keyed. |
| A group that is forgotten and returns keeps old rows. | Only a trim forgets one, and that drops its versions and disowns the read under way. |
| A transaction in parts adds a project after its rows were sifted out. | That drops the summary. |
| A change is applied twice, where two paths share a view. | It is, but the second time changes no version. |
| A refill takes a window past its ceiling. | The ceiling is applied again after each read. |
