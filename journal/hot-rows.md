# A hot row's readers start again

## The problem

One row that 200 of 2,000 people see is updated 3,000 times a second for 20 s. Each person has five or six narrowed queries of that scope, and each of two serve nodes has a quarter of a core. [The first rule](fair-shares.md#a-hopeless-channel-refetches) left the team 78 s late a minute after the row went quiet. The limit is that they are current 5 s after it stops, by a refetch if need be, and that everybody else stays on time.

That rule could never have met the limit, since it waits for 30 s of lateness and the whole event lasts 20. So **the promise of `--resume-grace` has an exception now.** A channel's query that is 2 s behind hot rows refetches.

**The team now recovers, but both limits are missed on these small nodes.** Every figure below is one run of that script, on a 32-core VM with a load average of 90 to 300.

## What was tried

| design | the team | why |
|---|---|---|
| The engine drops a scope that is 1 s late with hot rows. Each feed looks at the events that it is offered, and gives up if it has lost ground between two offers (`e8e7a99a`). | It was 40 s late after 22 s of quiet, with 268 refetches. | A feed was hardly ever offered a second part. |
| What is known is kept with the subscription, and a feed's step has a deadline (`a8ad9a56`). | Half were current when the row stopped, and 97% of everybody after 1.6 s. Some were still 16 s late. | About 600 pages of catch-up waited on each node, mostly for feeds that had already given up. Admissions waited behind them with no deadline. |
| **Abandoned pages are refused, and admissions are watched too** (`fb03ce87`). | 97% of everybody were current after 3.7 s. Of the 200, 186 were after 5 s, and all after 15 s. | Chosen. Only this run also counted the queries that were still loading, and compared 1,122 results with Postgres. None was wrong. |

**The wrong guess was that the engine was the limit.** Its scopes looked stalled, but deciding a version takes well under a microsecond when a team shares the bundle. The lenses are the limit. The driver ends its slice once it has woken enough work for its clients, so one delivery of a thousand versions to six lenses ends a slice. The engine then falls behind only because it waits for them, and so do its pages of catch-up. In the first design a node gave 421 pages in 40 s.

So a rule that counts what a feed has consumed starves along with the feed. The evidence has to come early and be shared, and the verdict has to come from a timer.

## The rule

1. **Evidence.** At least 256 changes have 8 versions of each row on average, and came at over 100 a second. A feed notes that when it is offered such events. The driver notes it when the engine has yet to decide such a backlog from 2 s ago, and makes that subscription fall behind, so that a refetch finds it at the head.
2. **Lateness** counts from the first hot change that the feed lacks, in ticks of its own node. A node that is paused, or is behind the log as a whole, ages nothing. An idle channel's position may be 4 s old, so counting from there would have refetched it at the first burst.
3. **A feed that was current** is weighed at 2 s. One that is resuming is weighed once it has lost another second.
4. **It refetches** only if the hot changes that are known weigh 256 KiB, and 8 times its rows. Otherwise it goes on, and is weighed again when it is half as late again.

Asking for repeated rows keeps storms, bulk updates and a general overload out of this rule. None of those has a backlog that a refetch would shorten.

**The deadline brought a bug,** which a second reader found. An aggregate's step moved the feed and then waited once more, so an interruption there lost a page. Whatever the deadline can interrupt must wait for nothing once the feed has moved.

## What was not built

- **Parking a scope until its rows cool.** It would spare the worker two seconds of useless steps in each round of refetches, but its users would see nothing for as long as the heat lasts.
- **Delivering a backlog a few bundles at a time.** A bundle of moved rows can span several later bundles of changed rows, so the pieces would need barriers of their own.
- **The same rule over plain HTTP.** A long poll has no feed that lasts, and an event stream cannot carry a refetch. Those clients have the rule for resumes, after 30 s.

## What is left

- **The others are later while the row is hot than they were without refetches.** Their worst p99 of a second was 0.6 s in the first design, 1.8 s in the second and 2.3 s in the third. A typical screen opened in 0.4, 0.6 and 1.0 s, against 55 ms with no hot row. The third design makes about 200 refetches a second, beside 280 ordinary openings, on half a core in all. Parking, or a pause that doubles between one query's refetches, is what we would try next.
- **The last of the team take 15 s.** A tenth of their standing queries were still loading after 5 s. We did not find out why.
- A query refetches about every three seconds while the heat lasts, even if the hot row is not in its result.
- A client whose socket is blocked for over 2 s while its rows are that hot refetches, although it might have caught up.
- Neither the simulation nor Kestrel has a row that is hot enough.
