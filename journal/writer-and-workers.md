# One writer, and workers that only read

## The problem

A serve process evaluates on one core, so a machine runs thirteen, and each repeats the work that does not depend on the subscriber. The aim is one copy of the views, and N threads that own subscriptions.
At `2b732361` nothing said which state was which: 91 functions took a `&mut Context` of 19 fields.

## What was done

First a pure move, `1f1f8e00`, gave `Context` two fields, `shared` and `worker`. Then `Context` went. Every task takes `&Shared` and `&mut Worker`, and `Shared` is a private field of `Writer`, so the compiler proves that no task changes it.

A task needs six changes to what is shared, and they are the variants of `Request`: hold views, load views, leave loads, divide a load, watch groups, and learn from a page.

| option | |
|---|---|
| Lend each task a `&mut` to those few parts | It is the smallest change, but a task could not then run beside another. Not built. |
| Atomics inside holds, loads and empty groups | A load inserts into the maps that every probe reads. Not built. |
| **Leave a request, which the writer takes after the task** | Chosen. |

I expected some task to need the outcome at once. None does: one that asks for a load returns and waits to be woken, and a hold matters only at the next trim. The one apparent exception was a load that meets a lock, whose
waiters ask whether it was divided. That is the failure of the writer's own read, so the writer now acts first and tells the waiters. No story's output changed.

**The rule that makes it right:** the writer takes all requests, in order, before it makes a change of its own. A hold must come before the next trim, and a load or a watch before the next batch.

## What still stands in the way of N workers

In the order in which I would do it.

1. **Ids are a worker's own.** `SubscriptionId`, `ReadId` and the ids inside `Job` are keys of its slot maps. `Loads` keeps `Task`s, and routing keeps `SubscriptionId`s, so both need the worker's number.
2. **A load borrows the worker's reads and turns.** Every method of `Writer` that takes `&mut Worker` does so for `reads`, `scheduler`, `effects`, `counters` or the time. The writer needs its own `Reads`, and a list of tasks to wake for each worker.
   `Engine::read_of_load_failed` asks each waiter's worker for its patience, and must become a message and a reply. `CatchUps::look_for_stalls` finds slow loads among the worker's reads, and must find them in `Shared`.
3. **Routing's index of subscriptions is in `Shared`** (`Plans`, `Subscribers`). Sifting and `is_used` need its keys for all workers. Either each worker gets its own and `Shared` counts the users of each key, which costs memory for
   each subscription, or it stays, with a list for each worker under each key. Today's walk would post another worker's subscriptions, so it must take a worker's number either way.
4. **Workers are in step with the writer.** They read `mark`, `tick` and `horizon` from `Shared`, and assume that they have followed every batch up to `mark`. A lock that the writer takes for each batch keeps that true, if every worker
   follows the batch before it runs a task. To let workers lag, each needs its own mark, and `advance_horizon` must stop at the oldest. A request must then also say at which mark it was made: a `Watch` that comes after
   a later batch is merely useless, but a `Load` inside a later transaction breaks the assertion that views begin between transactions.
5. **`Writer::apply` returns its candidates by value,** and `Pipeline::follow` consumes them. Each worker needs a clone of the list. Candidates are safe to share, but `Candidate::hold` counts holders for one `Meter`, so all workers must share
   its `of_all_plans`. `Tournament` uses its atomics as plain cells, so a *bundle* must stay in one worker.
6. **A plan ends with its last subscription on the node.** `Tasks::close` must run when a worker has lost its own last, and `Pipeline::shed` compares with the node's count. A `Load` request for a plan that has ended must be dropped.
7. **Moves and windows' pages are read for each worker.** That is right, but N workers would read a moved group N times, unless reads of the same groups at one position are shared outside the engine. `buffer_bytes` and `window_bytes` must be divided.

## Cost

`cargo bench -p sv-engine --bench steps`, under callgrind as its header says. Millions of instructions inside `Engine::step`, for 2,000 subscriptions. Each column includes those before it.

| | `2b732361` | writer and worker | [operators](operators.md) | [tuning](tuning.md) and events | one lookup less in a probe |
|---|--:|--:|--:|--:|--:|
| rows: first syncs | 681 | 681 | 679 | 684 | 614 |
| rows: changes | 384 | 384 | 389 | 391 | 363 |
| rows: moves | 411 | 413 | 417 | 419 | 416 |
| rows: catch-ups | 761 | 751 | 758 | 770 | 740 |
| windows: first syncs | 675 | 665 | 674 | 676 | 619 |
| windows: changes | 803 | 802 | 811 | 814 | 780 |
| windows: moves | 926 | 924 | 927 | 931 | 914 |
| windows: catch-ups | 2,303 | 2,291 | 2,303 | 2,313 | 2,221 |

The seams cost up to 2%. The last column is an unrelated saving that the profile showed: a probe found a view among a value's holders, and then looked the view and the value up again. Moves of plain rows are still 1% dearer than they were.
A plain delivery takes about 9,000 instructions here, with two subqueries and one commit to a batch. Most of that is the two probes, which the twenty members of a team each repeat.

## Second reading

A model that wrote none of it read the engine's diff from `2b732361`, and found no difference that a client could see. Every guess was wrong. All but the last were settled by reading, and have no new test.

| guess | why not |
|---|---|
| A trim or a batch comes between a request and the writer. | Requests are taken after each task, at the end of each step, before `trim`, and as a plan closes. |
| A `Hold` or a `Divide` names a view or a load that an earlier `Leave` has just ended. | Both ignore one that has gone. |
| A `Load` arrives for a plan that has ended. | A plan ends only in `Engine::end`, when no `Load` is queued. With N workers it can. |
| `stop_waiting` panics, since impatient waiters are now failed before it. | Their `Leave` is deferred, so they still wait. It would panic if requests were taken in between. |
| A second plan in one batch goes wrong, since the views that the first asked for have not begun. | A view that is absent and one that is not loaded are both missing. |
| A cohort of plain rows drops members, now that it shares the windows' test for those ahead of the page. | They are passed over, as `answer` did. |
| A default differs from its constant, or `<` became `<=`. | All agree, as do the times in ticks, the pauses of retries, and `storm_rows` with `Scale::Bulk(3)`. |
| A subset's cursor has lost a cell, and a client has stored one. | It never leaves the request that made it. |
| Two messages share a place in `Encodings`. | The tag has the encoding and the operation, and is never zero. There is one encoding so far. |
| A planted switch changes a normal build, by the precedence of `&&`. | Those in the engine, and those of `1a019518`, reduce to the old expression. |
| `Tuning::check` panics on flags that used to work. | It looks at no limit, and so not at the lease. The random test passed 54 seeds of rows and 54 of windows with pages, buffer and windows' memory at 1 byte, 1 PiB or as drawn, in every combination. |

Two things do differ, and only in when a slow load is divided. `busy_reads` is now compared after the tick's cohorts have cancelled their reads. And a waiter that left earlier in the same tick still counts as sharing the load.
