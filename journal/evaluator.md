# One evaluator, which does a batch's work once for everybody

## The problem

At `6afde86` live delivery was a short cut. It handled changed rows and small moves. Anything else, such as a transaction that flipped more than a few
values, made each subscription *pull* that stretch from the store on its own. The standard benchmark never left the short cut, so we did not see it. A
review from outside did, and [the sweep](../tools/benchmarks/sweep/README.md) then reproduced it on one process:

| | `6afde86` |
|---|---|
| 5,000 subscriptions under a team whose projects change 200 at a time, though no row moves | 8 to over 13 s late, on 5 cores |
| A trickle of single changes to that team | p99 went from 16 to 350–720 ms |
| A first sync under a team of 50,000 mostly empty projects | 106 ms |

There were also two implementations of the semantics, live and pulled, which sent one transaction's rows in different orders. So the same handle and offset
could give different messages, which breaks a cache in front of the engine. And the logic was spread over tasks and locks, where it could be tested only
with a runtime.

## The design

The engine is now a state machine with no I/O, clock or lock, and `serve` is its driver. A plan's subscriptions are one more relation, and a batch is
joined against it: view deltas, then the rows of the flipped values, then routing, then an exact decision. Catch-up takes the same steps with the same
code, for a *cohort* of clients at once. [The architecture](../docs/architecture.md) describes it. The choices below were made on paper unless they give
figures. The old design is the loser that was built, and `2a46392` is its last commit.

### Who waits while a move's rows are read

1. *The whole plan.* It is the simplest, but all of Kestrel's subscriptions are in a few plans, so one user's move of 100,000 rows would stop everybody.
2. *The affected subscriptions move to a slow lane.* Listing them costs 50,000 visits for one flip in a large team, even if no row moves. That was the cliff.
3. *A barrier on the view.* Nobody is listed. A subscription looks for barriers only when a row has been routed to it, or its client asks for a heartbeat.

We chose the third. A flip that moves no row now costs the same under 50,000 subscribers as under one.

### Which side of a join to start from

If a user joins a team of 50,000 projects, it is cheaper to read the user's own tasks. If the team gets one project, it is cheaper to read the project's.
Any estimate, and any threshold, has a size at which it is wrong by a factor of thousands. So the engine tries each way with a budget that doubles until
one finishes. That costs a small multiple of the better way at every size. The same function chooses how to find moved rows, how to route, and how to look for barriers.

### The order of a transaction's rows

By primary key alone would be the tidiest promise. But the store reads by group, so each page of a move of a million rows would have to read them all to
find the next keys. The order is therefore position, then the group by which the subscription reaches the row, then primary key. A transaction of any size
is then paged in linear time. The cost is that the order depends on the access path.

### Catch-up

A request starts at once if no similar cohort is running, and otherwise joins the next, as in group commit. A fixed gathering delay would have slowed the
lone client, and still been too short in a wave.

### Holds

A reader's claim on a view's history is a stamp that expires, and not a count. A count must be released on every path out of every task, and a missed
release is a leak that no test notices. An expired stamp costs a retry.

## Figures

From the quick sweep on a shared machine, one run each. [Performance](earlier-runs.md) has the runs on a quiet one.

| | `6afde86` | `080ddb3` |
|---|---|---|
| Churn under 5,000 subscriptions | 8 to over 13 s late, 5 cores | p99 16–60 ms, 0.33–0.75 cores |
| First sync under the large team | 106 ms | 10 ms |
| Doubling a transaction's size | a cliff | at most 2.4 times the delay |

A buffer of 256 MiB for live rows took the test of a million-row transaction to 415 MiB, against its limit of 400. The default is 128 MiB, and what does
not fit falls back to catch-up.

## What failed

**Nested probes were exponential, and we had not charged them to any budget.** We had assumed that a probe is a few hash lookups, which is so in Kestrel.
An independent test with plans of up to four levels over tables of a few hundred rows got a p99 of 19 s, where `6afde86` took 80 ms. In the fault
campaign one step held the engine for 40 s, so seed 10 never recovered, and seeds 11 and 12 had 26 and 2,407 late deliveries. No answer was wrong. There
were three causes:

- Many ways lead to the same question in nested subqueries. Answers that took long are now remembered, and the walks have sets of what they have seen.
- Under negation, the flips were worked out for each changed view and each reader: 3,000 views times a probe of 3,000 steps. They are now worked out once
  for each distinct set of the subqueries' constants.
- A probe asked whether the subscription reached a view, which recurses, before it asked whether the view still had the value, which does not. Changing
  that order took the worst seed's p99 from 7.9 s to 1.3–1.9 s, on a machine with a load of 45.

**The first version of that fix gave a wrong answer,** in one of 4,000 seeds of the engine's random test, before it was merged. It held a class of
subscriptions back by a barrier on any one of the views that they read. But routing ignores positions, so the class may have reached that view only through
a value that was about to be forgotten. We found that cause by reading, and did not trace the seed. The barrier now stands on all of them, and 12,000 seeds pass.

**A catch-up was quadratic in its number of pages.** Each page located the moves of the whole rest of the backlog, and then kept one page of them. With
200-byte pages the deep plans did not recover in 60 s, and neither did seed 264 of the simulation. A page's span is now cut at a number of view deltas that
is in proportion to the page. Seed 1275 then failed in the same way with 32-byte pages, where each moved row took ten round trips to find. Small pages of a long
read now double, and a page always keeps several moved rows. Deep plans that move 800,000 rows in 4 s are still tens of seconds late, as they were at `6afde86`.

**A long-polling client could lose ground to the log.** A cluster test failed in 2 of about 33 runs with a client 15 s late. A third of its requests went
to a node that was cut off, each of those cost it a second, and each of the others gained one 2,000-byte page. A long poll that is behind now gathers pages
up to 64 KiB or for 100 ms. In six runs after that, the slowest delivery took 2.6 s.

## Many causes for one row

**The problem.** Seed 32 of the deep test was 6 s late at the median with default limits, on 900 rows a table. Counters in the evaluation showed why: one plan's
subscriptions walked past 135 million candidates and made 10.7 million events, of which 120,000 were distinct.

There were two causes. Moved rows were routed apart for each changed view, so a row that 300 views led to was posted 300 times. And an evaluation opened each
inner union once, but a bundle of rows as often as it was reached.

| option | |
|---|---|
| Always route a read's rows together | Not built. When 1,000 users each join a different team, it gives every team's rows to all its members, or every row to every user. |
| Have the evaluation remember each row that it has decided | Not built. It would still walk the 135 million, and every ordinary delivery would pay for the set. |
| **Route apart, and then together if that gives fewer rows in all** | Chosen. The second routing has the first's total as its budget. |

That plan now walks past 1.2 million. The seed's median fell from 6.8 to 4.0 s and its slowest delivery from 17 to 11 s, in one run each of a debug build on an overloaded machine.
What is left is about 50 steps of probing for each decision, since an answer is remembered for one position only. The rows of one span are divided among up to eight reads, so a row can still be decided eight times.

**Wrong guess.** We had put this seed down to the same cause as those with tiny pages, and had not profiled it.

## A negated subquery that becomes empty

**The problem.** The independent check found that `stars < 3 AND board NOT IN (…)` took 9 s to resume across 1,000 commits on 13,000 rows, where `IN` took under one.
Printing each page's ends showed why. The writer emptied the subquery in one transaction and filled it in the next, 25 times. `NULL NOT IN ()` is true, so each of
those 50 transactions made a candidate of every row, and took four pages.

Only the rows whose left side is NULL can move beyond the flipped values' groups. NULL has no group, so the subscription's own groups are still read, but now only
those rows are kept. The resume fell from 218 pages and 7.7 s to 18 pages and 1.2 s, against 0.6 s for `IN`, in one run each of a debug build. Each page still reads
the subscription's groups once, which for a scan is the whole table.
