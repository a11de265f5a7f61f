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

**Twins and quiet views went.** They served only windows with the very same rows. Now a transaction with over 512 watched rows cuts the window at the first of them. The window refills from its teams' shared pages, whose rows need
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

**I guessed wrongly that refilling would cost as little as a twin's copy,** and deleted twins before I had timed it. It has not been profiled. Either a window must share its difference with the last one that had the same crossings, or twins must
return from the parent of `e22309aa`.

Three windows whose filters match few rows took 950 ms of CPU, and the same filters with no limit 520 ms. The aim was at most 880.

## Filters

A window's first three pages have no filter, and are shared. With a filter from the start, a thousand members who each hide their own tasks would make a thousand reads of the whole team in place of one. Later pages carry the filter.
Columns are not passed: a window's limit of 64 MiB and the ends of its pages count whole rows, and would depend on whether a row came from the log or the store.

## What the tests found

- A cohort held the same candidates as live delivery, under another meter, so the count of buffered bytes never returned to zero. The random test showed it, and a cohort now has its own.
- A row that changes project has a candidate for each, in the order of the groups. If the new one came first, the old one closed the wrong version. I found that by reading.
- The simulation catches four planted bugs, first at seeds 33, 36, 40 and 121. A fifth, which kept the rows of a project that had left a lease ago, survived 500 seeds and 400 of the random test.
  It is no longer planted, and `a_project_that_returns_after_a_lease_has_its_new_rows` has that case.

## Tests that changed

- `twins.rs` is now `storms.rs`, with the same workloads. The counts of copies went with twins. It asserts the rows, that a storm of 200 rows is served with the store away, and a bound on the work for each event in a storm of 1,000.
- `skimming.rs` is now `resumed_windows.rs`. Its seeds also tick and fill the caches, and it has eight more in which every team has a summary.
- The random test's storms have summaries in place of quiet views, and also run as a test of their own.
