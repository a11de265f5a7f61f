# `now()`

## The problem

"Due this week" and "until the share ends" were refused, since their results change with no commit. Apps kept a column up to date by a job. A stream had to stay a pure function of its query and the log, and a second in which no row moves had to cost nothing for each subscriber.

## Where the time comes from

Only the last of these was built. The others lost on paper.

| | |
|---|---|
| Each node's own clock | Two nodes would disagree at one position. |
| The time in the catalog | Every tick would carry, and save, the whole catalog. |
| A row in Postgres that the leader updates each second | This was the plan. **It leaks after an outage.** With no leader there are no ticks, so all that was written in an hour's outage comes before the next tick, and would go to a user whose permission ran out at its start. |
| The latest commit time so far, rounded down to a second | Each write is judged at its own time, however late it is read. It needs no SQL. |

Commit times had been ruled out because they can go back, and because an idle log has none. A running maximum answers the first, and an empty transaction the second.
The maximum is state that the next leader needs, so each saved record's summary has it, as a critical field that is absent while nobody uses `now()`. The format of batches is unchanged.

The first rule was "a second after the last tick". That made the time depend on when the clock had started, which no oracle can know. Whole seconds depend on the commits alone.

## The clock is a subquery

The leader adds each tick to its transaction as a change of a table with one row, and the planner turns `now()` into a select of that row. So the store's history, the loading of views, barriers, cohorts, restores and edges all work unchanged.
With nothing more it would be exact, but each tick would test every row of every subscription, as any subquery without a key does. The rest is only to find fewer rows:

- **The outer table's rows** are arranged by buckets of the compared column. A tick reads one bucket for the plan, and traces each row to the tick that crossed it. A jump, or a night's resume, reads the subscribers' own groups if that is cheaper: under 40 groups for 28,800 ticks, which cover 3,400 buckets.
- **A subquery's rows** are in views, so the family indexes them by time. A crossed row is then located as if it had been written, once for all the views that lose the same values.
  At first (`4d852fcc`) it went to the exact flips, which list the team's projects again for each user. Memberships tend to end together, at midnight. Such a time was also at an end of two ticks, and so was read twice.
- **Related rows** are tested one by one, and each sets an alarm for its own second.

A timer for each delivered row was not an option, since a node that resumes a client has never seen its rows.

A moment's constants stay in the plan, which is what lets a tick be found once. So a client can make any number of plans, and each would have Postgres scan an unindexed column. A client's own condition therefore needs an index.

## Measurements

`clients/typescript/test/live/costs.ts … 50000 time`, with an optimised build that has debug assertions, on a shared host with a load of over 100. Each shape has a permission that can expire and `due <= now()`, over 250,000 tasks, on a channel of its own.

| shapes | CPU in an idle second, with a constant | with `now()` | from a row's time until the last client had it, ten times |
|---|---|---|---|
| 20 | 14.8 ms | 16.9 ms | 0.15 to 1.00 s |
| 2,000 | 61.7 ms | 61.7 ms | 0.57 to 1.35 s |

Postgres was asked for one group in the 12 s. The engine's counted work for an idle tick is the same for 20 subscriptions and for 200, as plain shapes, as windows and with related rows.

## What the tests found

The engine's random test lets time go back, and ticks inside transactions that also write. It found nothing in 400 seeds, and catches both planted bugs within the first ten. `simulate --scenario times` found that a store could ask Postgres for a directory of the clock's table, which is not there. It then passed 120 seeds.

A later round of 200 failed two. In one the test's evaluator rounded a time before 1970 to the wrong day, and Postgres agrees with the engine. In the other, a query with related rows took 30 s to catch up on one write of 80 rows, with pages of 64 bytes.
Each of its pages worked the whole transaction out again, by inner pages that never grew. They now grow as a plain shape's do, and the seed passes, though with another schedule. Each page still repeats the transaction.

By hand, on a data directory that `2b732361` had begun: the process was killed, a share ran out, and a row was written before and after that. On its resume the client was sent the first, then the deletes, and never the second.

## Not done

- The next bucket is not filled ahead, so every 17 s the plan's clients wait for one read of Postgres.
- Each tick reads its whole bucket again. A filter in the store's read would save most of that.
- A tick that arrives while the plan waits for a view holds back all the plan's clients until that is loaded.
- `count(*) FILTER (WHERE due_at < now())` needs an event for a row that neither changes nor moves.

## Second reading

A model that wrote none of this tried to break it. The decoder takes the clock for one of Postgres's tables, which caused two of these bugs. The simulation has no decoder.

| bug | outcome |
|---|---|
| A transaction with a value that Postgres cannot stream could not be skipped if it went on to write an unsynced table. The clock seemed to have been dropped, so the slot was replaced and every client refetched. | Fixed. |
| DDL at `REPEATABLE READ` lists the tables that stay, and the clock is not among them. So `ALTER TABLE unsynced ADD more int` gives a client of `now()` a 409. | [Fixed later](bugs/refreshing-a-view-refetches-every-time-filter.md). |
| The leader slept a whole second after each tick's commit, so ticks drifted through their second. In 20 simulated minutes one was lost, and one was 0.98 s late. | It waits for the tick, which says when the next is due. None is 0.05 s late. |
| `import-rls` began to accept `ends > now()` on a `timestamp`, which for a role in Tokyo ends nine hours later in the engine. | Such a table is left out. The server's own zone is guessed from `log_timezone`. |
| That check looked only at conditions with `now()`. `ends::date <= '2027-01-01'`, `extract(hour FROM ends)` and a `timestamptz` matched with a `timestamp` were still imported. | Binding now notes every operation in which an instant meets another type. A finished plan cannot tell, since its constants are folded. |
| A function's body that is a string was parsed once, in the import's session. So `ends > 'now'` got the time of the import, and expired rows stayed visible. `'today'`, `'2027-01-01'` as a `timestamptz` and `'01/02/2027'` were fixed likewise. | The body is parsed again in a session that is 25 hours ahead and has other styles, and is refused if the two differ, or if it has the present instant. Searching for the words would refuse a text such as `status = 'now'`. |
| In one simulated seed of 600, a query with related rows had not caught up a minute after the faults. With a small buffer its own pages had one event each, and never grew. | It takes about 11 s, and all 600 pass. Growing them as plain pages do took 56 s, since those count rows' bytes and these count events'. The default sizes are unchanged. |

A shape that is written by hand still reads a `timestamp` as UTC. Refusing it would need the application's zone, which the engine cannot see.

These guesses were wrong:

- *Some spelling is evaluated rightly, but its rows are not found.* 47 filters ran as shapes and as windows, with differences, rows, joins, `NOT IN`, `UNION`, a midnight and the end of a month. Resumed and fresh clients had Postgres's rows at five times, across a backfill, a new column and index, `kill -9` and a restart of Postgres. `2b732361` had begun the data directory.
- *A new leader loses the running maximum, or its fill of the clock is behind the store.* The summary has the first, and the store replays the second up to its own frontier.
- *A tally, a store's filter or a remembered answer ignores the time.* Each excludes `now()`, or is kept for one position.
- *It costs a database that does not use it.* Nothing is committed or saved until a query joins the clock.

## Local times are refused unless they name their zone

The second reading left `ends > now()` on a `timestamp` in UTC, so a pass that an application in Tokyo had stored ran out nine hours late. It was wrong that a refusal needs the application's zone: not knowing it is the reason to refuse. Only the last option was built.

| option | verdict |
|---|---|
| Use the database's `TimeZone` | It needs the server's zone files, and each connection can set another zone. |
| Refuse only if the database or a role has another zone | It misses those connections, and a setting that changes later is not in the log. |
| **Refuse unless the filter says `now() AT TIME ZONE 'UTC'`** | No release has `now()`, so nothing breaks. Applications that keep UTC in a `timestamp` must write four more words, and `import-rls` leaves out their policies that lack them. |

The same goes for `current_date`, `localtimestamp`, a cast of `now()`, and `date_trunc` of it to an hour or more.
The import had taken `now() AT TIME ZONE 'UTC'` for `localtimestamp`, which the parser wrote in that way, and so left it out of a database in another zone. It now takes it anywhere.
Two things still give the answer of a session in UTC. A conversion of a column or a constant did so in the last release. And `now() + interval '7 days'` is an hour off across a change to summer time, but refusing it would refuse the commonest use.

## An evicted leader's clock spun for ever

In a fault run, a leader that woke from a pause wrote 2.7 GB of "cannot commit a tick" in 92 s. Its task for the clock ignored that its channel had closed, and every other step failed at once. Aborting the task did nothing, because it never yielded: our `watch` spent none of tokio's budget, which tokio's own does.
The task now ends with the channel, and any loop on a closed channel yields. An earlier run, seed 12202, had lost a log of over 512 MB, probably for the same reason. We first suspected related rows, which was wrong. Neither run could be judged.
