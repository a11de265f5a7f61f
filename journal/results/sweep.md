# The sweep: looking for cliffs

[Kestrel](../../tools/benchmarks/kestrel/README.md) measures one load at one size. The sweep is a benchmark that asks a different question: **does cost grow smoothly?** It varies the size of a
transaction and the number of subscribers, and looks for a *cliff*, which is a size at which latency or CPU suddenly jumps.

```
make bench-sweep ARGS='--quick'                                   # a few seconds for each point
make bench-sweep JSON=sweep.json                                  # everything
make bench-sweep ARGS='--scenario churn --sizes 200 --engine PATH'    # one load, on any build
```

It prints each result as it is measured, and the targets last. It exits with 0 if every target is met, with 2 if a target is missed, and with 1 if an
answer was wrong. `target/release/sweep --help` lists the options. Its working files go under `$TMPDIR`.

## The setting

The engine runs as one process with its default flags, on a real Postgres with `fsync` off. The tables are [Kestrel's](../design/kestrel.md#data-and-subscriptions). All subscribed users are in the same
team, which has 50,000 projects. So all subscriptions share one *view*, which is the engine's copy of those 50,000 project ids. There are two queries on `tasks`:

| `--query` | where | each user sees |
|---|---|---|
| `team` | `project_id IN (SELECT project_id FROM team_projects WHERE team_id IN (SELECT team_id FROM team_members WHERE user_id = $1))` | every task in the team's projects |
| `owner` | `assignee_id = $1 AND` the same | their own tasks in them |

Each subscription has one client, which does a first sync and then follows server-sent events, without gzip. The clients are HTTP/2 streams, 100 to a
connection, so that 50,000 of them fit within a process's limit on open files. Two more readers run beside them:

- The **bystander** is a client that follows one row of another table. It shows how much the load delays somebody whom it does not concern.
- The **bare reader** streams pgoutput from a slot of its own, and only records what it reads and when. It shows the earliest moment at which any engine could have known of a commit.

**Every answer is checked.** [Kestrel's oracle](../design/kestrel.md#how-answers-are-checked) replays what the bare reader read. Each client's first sync must equal its query. After that, the client must
have received exactly its subscription's changes, each at its position. The oracle also tells the benchmark when every client has everything.

## Scenarios and targets

Latency runs from the time in the commit record until a client has the up-to-date message that follows the commit. CPU is the engine's user and system time, until every client
is current and the engine is idle again.

| `--scenario` | load | target |
|---|---|---|
| `churn` | A subquery that changes all the time, but moves no rows. Each second, 20,000 projects that have no tasks enter or leave the view, in transactions of 2, 200 or 2,000. Either they are always new projects, or the same ones recur. Meanwhile 200 tasks a second are edited, and those edits are what is timed. There are first 5,000 and then 50,000 `owner` subscriptions. | p99 ≤ 100 ms. 50,000 subscriptions take at most 1.5 times the CPU of 5,000. |
| `trickle` | The same as `churn`, but with only two transactions a second, of 200 or 300 projects each, and with 5,000 subscriptions. | p99 ≤ 100 ms. |
| `sizes` | One transaction whose size goes from 1 to 100,000. It has one of these: rows that nobody sees, with one that somebody does; rows that somebody sees; empty projects, given to the team or taken away; or projects of one task, given or taken away. A small transaction that concerns at least 50 users follows at once, and the time runs until both have arrived. There are 1,000 subscriptions of either query, or only 10 where every `team` user would be sent every row. The bystander's row is edited 100 times a second. Each figure is the median of three. | Doubling the size never more than triples the time or the CPU. Up to a size of 30,000, the bystander waits at most 100 ms longer than the bare reader. |
| `backfill` | One transaction updates 300,000 or a million tasks that nobody subscribes to. Another inserts ten times as many rows into a table that nobody syncs. Just after each, the team is given a project, which moves rows. The bystander's row is edited 100 times a second. With `--cluster`, each role has a process of its own. | In each of three rounds, neither the bystander nor the move is more than 1 s behind a bare reader that has streaming on. [The journal has the results](../streaming.md#sorting-before-the-commit). |
| `wide` | 2,000 updates a second each change a counter in a row that also has a value of 100 KB (`--sizes` sets that size). At first nobody selects the large value, and then somebody does. | The bystander's p99 is within 5 times the bare reader's, plus 20 ms. [The journal has the results](../wide-rows.md#measured). |
| `schema` | A database with many tables. There are 1,000 edits a second, one to a commit, for 100 `owner` subscriptions. The edits are timed three times. The first is at the start. The second is after the engine has begun to follow a table of 4,000 partitions and then, one after another, 1,000 tables that each have an enum. The third is while 20 temporary tables a second are created. The engine runs first as a superuser, and then as the tables' owner without event triggers (`--role`). | p50 ≤ 3 ms. With many tables, the p99 is at most twice what it was before. The engine begins to follow the 1,000 tables within 60 s. |
| `first-sync` | 100 new users sync 10 rows each, one user after another, with either query. The view is already loaded. | ≤ 20 ms of CPU for each user. |
| `behind` | Either the engine is paused, or the clients are away. Meanwhile the team gains 50,000 projects and loses them again, and one task of every user is edited. There are 5,000 `owner` subscriptions or 1,000 `team` subscriptions. | Everybody is current within 10 s. |
| `recovery` | Either the engine is paused for 30 s, or all 5,000 clients are away for as long. Meanwhile there are 25,000 commits a second, of which one in ten concerns somebody, and the load of `churn` with new projects, 200 to a transaction. The load then continues for 15 s more. | Everybody has resumed within 10 s, and no later change takes over a second. |
| `filters` | There are 10,000 subscriptions of about 100 rows each, and the table has 200 rows for each subscription. They use one of [eight filters](#filters), either alone or ANDed with a subquery of 50,000 projects that admits every row. There are then 25,000 edits a second. Each filter has a new engine, and is compared with the single key `assignee_id = $1` on the same data. | The p99 and the CPU are within 3 times those of the single key. A first sync, cold or warm, is within 3 times plus 20 ms. By its own count, Postgres reads at most 20 rows for each that is returned. |
| `resume` | Clients of the same filters are away for 1 to 80 s, during which there are 25,000 edits a second and some moves. They then resume one at a time. Half of them have a hot row among their hundred, which is edited 1,000 times a second. | A resume takes at most 5 times as long as a first sync plus 20 ms, and 10 times its bytes plus 10 MB. A refetch is allowed, and counts towards both. |

Except in `resume`, any refetch counts as a missed target. After the last write, clients have 30 s to become current (`--patience`). If some do not, the report's `behind` column counts them, and that row's
times are only lower bounds. The sweep then starts a fresh engine for the next load. So a slow build gives a bad figure, but cannot hang the benchmark.

## Results

These are one sweep of `145ac9e` and one of `6afde86`. The latter has [the old evaluator](../evaluator.md), which made each subscription fetch a large change for itself. Each sweep ran on an otherwise idle virtual machine with 32 AMD EPYC vCPUs.

To save time, four or five scenarios ran at once with `--seconds 10`, each pinned to 5 to 9 vCPUs of its own. The old build ran only one round of each size. Under `churn` it ran only with new values, and with 10 s of patience.
**Neither build gave a wrong answer, and no client refetched.** A figure after `>` is the time at which the benchmark stopped waiting.

| scenario | | target | `6afde86` | `145ac9e` | |
|---|---|--:|--:|--:|---|
| `churn`, p99 ms, new values, 2 / 200 / 2,000 to a transaction | 5,000 subscriptions | 100 | > 19,000 / > 19,000 / > 18,000 | 16 / 14 / 41 | met |
| | 50,000 | 100 | > 19,900 (200 only) | 14 / 11 / 34 | met |
| recurring values | 5,000 | 100 | | 11 / 11 / 26 | met |
| | 50,000 | 100 | | 10 / 7 / 23 | met |
| cores, new values | 5,000 | | over 2.3, and behind | 1.13 / 0.60 / 0.44 | |
| | 50,000 against 5,000, all six loads | 1.5× | | 1.12 to 1.30× | met |
| `trickle`, p99 ms and cores | 200 values, then 300 | 100 | 24 on 0.16, then 1,114 on 1.78 | 3 on 0.16, then 6 on 0.21 | met |
| `first-sync`, ms of CPU | `owner` / `team` | 20 | 3.1 / 118 | 3.5 / 7.1 | met |
| `behind`, s | `owner`: engine paused / clients away | 10 | 19 / 20 | 0.6 / 0.5 | met |
| | `team` | 10 | not run | 0.7 / 0.9 | met |
| `recovery`, s | clients away | 10 | > 45 | 5.3 | met |
| | engine paused | 10 | > 45 | **23.2** | **missed** |
| `sizes`, the most that the time grew for a doubling of the size | `team` | 3× | 269× | 2.5× | met |
| | `owner` | 3× | 7.2× | **5.0×** | **missed** |
| `sizes`, how much longer the bystander waited than the bare reader, up to a size of 30,000, ms | worst of 12 series | 100 | 6,710 or more | **147** | **missed** |

**Where `145ac9e` missed.**

- **`recovery`.** After a pause of 30 s, the engine took 23 s to be current again. Meanwhile it refused 2,273 requests as "cut off from the log". After a pause of only 5 s, an earlier build took 2 s. We have not found the cause.
- **`sizes`, doubling.** There are 12 series, one for each query and kind of transaction, and nine of them double smoothly. With `owner`, going from 8,192 to 16,384 projects that have tasks costs 4 to 5 times the time and the CPU, whether they are given or taken away. So **one cliff remains**. Also, taking away 100,000 empty projects
  costs 3.5 times the CPU for a doubling of the size.
- **`sizes`, the bystander.** In six of the 12 series, the bystander waits 102 to 147 ms longer than the bare reader, at a size of 16,384 or 30,000. Up to 8,192, it never waits more than 40 ms longer.

The plots show the time of the `sizes` scenario. In each pair, the first plot is the old evaluator ([its points](images/sweep-old.tsv)), and the second is the new one ([its points](images/sweep.tsv)). Both axes are logarithmic, and their ranges differ between plots.

![The old evaluator, with the subquery alone](images/sweep-old-time-team.svg)
![The new evaluator, with the subquery alone](images/sweep-time-team.svg)

![The old evaluator, with an owner](images/sweep-old-time-owner.svg)
![The new evaluator, with an owner](images/sweep-time-owner.svg)

There are also plots of the new evaluator's CPU, for [the `team` query](images/sweep-cpu-team.svg) and for [the `owner` query](images/sweep-cpu-owner.svg).

## Filters

We ran `--scenario filters --subscriptions 100000`, which has 20 million rows, four times on two virtual machines of 8 AMD EPYC cores. Postgres and the clients shared each machine with the engine.
The second machine was the slower: a simple loop took 1.8 times as long there. **No answer was wrong, and no client refetched.** [The output](sweep/filters.txt) has every figure.

Where a cell has two figures, the first is for the filter alone and the second is with the subquery. The bytes are the heap's growth for each of 100,000 subscriptions, from `cargo bench -p sv-serve --bench subscriptions -- filters` at `6abdb3b`.

| filter | p99, ms | cores | first sync, cold, ms | warm | rows read for each returned | bytes |
|---|--:|--:|--:|--:|--:|--:|
| *The first machine, at `6c16b74`* | | | | | | |
| `assignee_id = $1` | 68, 42 | 1.2, 1.2 | 6.6, 5.7 | 0.8, 0.7 | 1.0 | 987, 1,038 |
| `org_id = $1 AND assignee_id = $2` | 29, 32 | 1.0, 1.1 | 4.4, 4.0 | 0.5, 0.5 | 1.0 | 1,067, 1,118 |
| `due_at >= $1 AND due_at < $2` | 39, 38 | 1.0, 0.9 | 6.2, 5.6 | 0.6, 0.6 | 2.2 | 1,317, 1,368 |
| `$1 = ANY(watcher_ids)` | 29, 33 | 0.7, 0.8 | 3.2, 3.3 | 0.4, 0.5 | 1.0 | 1,027, 1,078 |
| `attributes @> $1` | 36, 33 | 0.9, 0.8 | 6.9, 7.4 | 0.7, 0.7 | **9,034** | 1,119, 1,171 |
| `assignee_id = $1 OR EXISTS (…)` | 29, 31 | 0.7, 0.7 | 4.4, 5.0 | 0.4, 0.5 | 1.0 | 1,311, 1,363 |
| *The second machine, shortly after `93d4655`* | | | | | | |
| `assignee_id = $1` | 66, 34 | 1.2, 1.4 | 8.8, 8.0 | 0.8, 0.8 | 1.0 | |
| `org_id = $1 AND assignee_id = $2` | 39, 63 | 1.1, 1.6 | 6.7, 8.8 | 0.7, 1.2 | 1.0 | |
| `watcher_ids && $1` | 44, 46 | 1.0, 1.5 | 9.6, 10.5 | 0.9, 1.5 | 1.0 | 1,029, 1,080 |
| `attributes->>'customer' = $1` | 44, 62 | 1.2, 1.1 | 9.2, 10.2 | 0.9, 1.1 | 1.0 | 1,027, 1,078 |
| a box of `due_at` and `project_id` | **281, 428** | 1.5, 2.0 | 23, 17 | 2.0, 1.9 | 3.3 | 1,757, 1,809 |
| *The first machine, shortly before `efbbaf1`* | | | | | | |
| `assignee_id = $1` | 42 | 1.0 | 6.0 | 0.5 | 1.0 | |
| the range | **147** | 1.3 | 7.7 | 0.7 | 2.2 | |
| `attributes @> $1` | 30 | 0.8 | 10.8 | 0.9 | **9,033** | |
| the box | 42 | 1.2 | 15.6 | 1.3 | 3.3 | |
| *The second machine, at `efbbaf1`, while its host was busy* | | | | | | |
| `assignee_id = $1` | 446 | 1.6 | 12.4 | 1.1 | 1.0 | |
| the box | **17,170** | 2.2 | 24 | 1.8 | 3.3 | |

The targets for CPU, for the time of a first sync and for memory were met every time. **These were missed:**

- **The p99 of the box, in both runs on the slower machine.** It met the target on the other. A box reads 3.3 rows for each that it returns, and each change is tested for about as many more subscriptions. We think that this
  left the engine's one core no slack there, but we have no profile of it. In the last run the host took up to 14% of the machine, and the single key was slow too. That run was ended before the box with a subquery was measured.
- **The p99 of the range,** in one run of three. We did not find the cause.
- **The rows that Postgres reads for `attributes @> $1`.** One of the 21 timed clients asks for `{"customer": 0}`. The default operator class of a GIN index keeps keys and values apart, and a third of the rows have `"tier": 0`. So
  Postgres checks nearly the whole table for that one filter, as it does if it is given the filter directly. The operator class `jsonb_path_ops` keeps them together. In the third run, 87 requests for a first sync got a 503 and were retried, probably because
  they [shared a fill](../derived-keys.md#a-fill-of-many-keys) with `{"customer": 2}`.

The sweep has no table that was empty when it joined. After [a revision](../design/queries.md#when-indexes-or-statistics-change), such a table has the same access paths as any other.

## Resumes

We ran `--scenario resume` on the first of those machines, at `efbbaf1`, and no answer was wrong. Each cell is the range over the single key and the eight filters. A first sync took 0.5 to 1.5 ms and about 43 KB, so
the limits were about 25 ms and 10.4 MB. [The output](sweep/resume.txt) also has an earlier run on the slower machine, whose worst resume took 274 ms.

| absence | | alone, ms | with the subquery, ms | sent | |
|---|---|--:|--:|--:|---|
| 24 s, or 600,000 commits | no hot row | 0.3–0.7 | 0.6–1.6 | about 10 KB | met |
| 80 s, or 2 million commits | no hot row | 0.5–1.3 | 1.0–2.5 | about 30 KB | met |
| 24 s | 24,000 edits of a hot row | **34–79** | **85–135** | 7.3 MB | **time missed** |
| 80 s | 80,000 edits of a hot row | **26–101** | **87–151** | a refetch of 43 KB | **time missed** |

**With a hot row, the target in bytes is met and the target in time is not.** Up to `--resume-bytes`, which is about 25,000 changes, a client is sent all that it missed. Beyond that, the node counts as many changes before it orders a refetch.
A change costs the engine a few microseconds, and no one function has much of that. With `--resume-bytes 256KiB`, the slower machine's worst resumes took 14 to 20 ms alone, which meets the target, and 27 to 51 ms with the subquery.
[We keep the default](../long-resumes.md#what-was-built), because Kestrel's clients may not be made to refetch after a few minutes away.
