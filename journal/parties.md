# Parties: equal lists share their related rows

## A second reading

I read [related rows](related-rows.md) for a way to break them, and tried each guess through the TypeScript client against Postgres, on one process. The scripts were throwaways.

| guess | outcome |
|---|---|
| The stage's own evaluator differs from Postgres: about 60 filters on the related shape, with `NOT IN`, `EXISTS`, scalar subqueries, arrays and jsonb, each under three queries, with NULLs, cuts and a restart | Right. |
| A key does not fit the other column: `int8` against `int2`, a long `text` against `varchar(3)`, a domain's check, `NaN` | Right, or the link is refused. |
| 21 migrations or rewrites of the parent, the child or the permission's table | One wrong answer, below. |
| A passing error or excess of rows ends a query for good, or a related shape's new filter is not applied | Right: the client refetches. |
| A load that is too large fails the others who wait for it | By reading: only its asker fails. |

**`one` trusted a unique index.** After the index was dropped, a live query showed one of several rows, and which depended on the order of events. The lookup now counts the rows that the user sees, as a scalar subquery does.

## The problem

Each member of a team kept about 200 counts and as many watches. It also worked out every transaction by itself, and again after each load that it waited for. A task that entered a list cost 3.5 to 4 times what it does without relations, and replacing the list 12 to 16 times.

| option | verdict |
|---|---|
| Remember the last outcome, as twins do | Each follower still updates its own counts and watches, and keeps them. |
| Immutable shared counts, copied at each change | Two users with the same 100,000 rows would copy them all for each commit. |
| One follower with many subscriptions | Members get their own events in different turns, so it cannot know whether they agree until the last has. |
| **Shared counts that change in place, with a short log of steps** | A copy is made only when members really differ. |

Only the last was built. A member that differs takes with it all who are at the same place, or one odd user who went first would make 2,000 others copy one by one. Parties merge again only after as much work as the copy took.
Members also share what the first one lacked, and wait for one view of its load. I did not time that apart.

Users' constants kept nearly all lists apart at first sight, since a related shape repeats its parent's permission. So the planner empties the constants of a subquery that is implied. `id IN (…)` now counts as implied by `project_id IN (…)` too.

## Cost

One process with every role, built without LTO, on a machine with four times as much work as cores. 200 members of one team each have the newest 50 tasks on a WebSocket, with an assignee, two taggings and their labels. There are four tasks for each project, skewed.
These are the process's CPU time in µs for each subscriber, from one run each, and only the last state was compared with Postgres. "Plain" is the same window with no relations, in all five runs.

| | plain | 50,000 projects, before | after | 500 projects, before | after | after, if a user sees only teammates |
|---|--:|--:|--:|--:|--:|--:|
| first result, with no read of Postgres | 1,160 to 2,110 | 2,370 | 2,210 | 2,250 | 3,050 | 2,880 |
| a new user's, which reads their teams | 3,200 to 4,180 | 5,580 | 5,150 | 5,370 | 4,940 | 6,350 |
| a title changes | 26 to 32 | 48 | 41 | 46 | 47 | 54 |
| an assignee's name changes | | 27 | 23 | 27 | 26 | 37 |
| a tagging changes its label | | 35 | 24 | 36 | 28 | 38 |
| a task enters, which is about 8 events and not 2 | 24 to 31 | 87 | 64 | 98 | 65 | 107 |
| all are replaced | 40 to 62 | 567 | 193 | 742 | 232 | 730 |

**The last column shares nothing,** since its filter on users has each user's claim. Sharing the counts there, and testing only the filter for each user, is what is left.

**Resumes.** After 54 commits a list replayed 2.00 times the bytes of its first sync, since the rule compared weights and a change has more headers than a row. The rule is now 1.5 times the weight.
The most that I then saw was 1.58 times the bytes, and 1.03 after 5,000 commits. That refetch cost 18 ms of CPU with 500 projects and 64 ms with 50,000, against 1 ms for a plain window, because a whole page of the catch-up is worked out before it is weighed.

## What went wrong

A step used to remove and add watches as it went. Logged as two lists, a view that one relation lost and another gained was added twice and then removed altogether, so a person's name went stale.
800 seeds of the engine's random test missed it, since two relations there seldom have the same views. The client's test on a cluster caught it in 9 of 10 runs, before it was merged. It now has a test of its own, and the index asserts against a second add.

Half of the random test's seeds now give all subscriptions the same constants in their relations. Of 80 such seeds, 4 and 27 caught the two bugs that I planted. The test of the watchers' bound needed different constants for each query, since equal ones no longer fill it.

## Second reading of parties

Another reader found no wrong answer. These guesses were wrong, by reading:

- *A member that lags misses a change to a view that the others have dropped.* The watch lingers until it has passed that step.
- *Parties that merge at different positions copy each other's steps.* A cause has its position, and any other step that changes the needs splits them.
- *Emptied constants let one user have another's rows.* Only those equal to the parent's are emptied, and their subquery is never read.

The simulation passed 300 fresh seeds of faults, of which 85 had related events, and then found [pages that never grew](time.md#second-reading). It has only two clients for each query with relations, so it says little about large parties.
