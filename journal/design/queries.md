# The cost of queries in detail

This entry has the planner's rules and the rare limits behind [the manual's page](../../docs/queries.md). "What it costs" is about ordering text.

## Making a filter cheap

The engine has two jobs for each filter, and looks for a shortcut for each.

- **To find a shape's rows,** it uses an **access path**, such as "the rows whose `owner` is 7". It needs that for a client's initial download (the *first sync*), when a client reconnects, and for a move.
  The engine reads each key's rows from Postgres once and then keeps them, so Postgres should have an index on the access path.
- **To find the shapes that a changed row belongs to,** it uses a **route**. That is a hash table inside the engine, and needs no index.

[`sharedview explain`](../../docs/operations.md) shows both, with the views that the query uses and any index that Postgres lacks. These conditions can be access paths:

| condition | the index that it needs |
|---|---|
| `owner = $1`, `owner IN (…)`, `owner IN (SELECT …)`, or a boolean column | A B-tree. The engine uses these conditions even with no index, but then each new value costs Postgres a sequential scan. |
| `tenant = $1 AND owner = $2` | A B-tree on both columns, or one on each |
| `at BETWEEN $1 AND $2`, `n > $1`, or ranges on two columns at once, for numbers, dates and timestamps | A B-tree. For a range with only one end, the table must also have been analyzed. |
| `name LIKE 'abc%'`, `starts_with(name, $1)` | A B-tree with `text_pattern_ops` or the `C` collation, or a trigram index |
| `$1 = ANY (user_ids)`, `tags && $1`, `tags @> $1` | GIN |
| `doc @> $1`, `doc ? $1`, `doc ?\| $1`, `doc ?& $1` | GIN |
| `doc ->> 'owner' = $1`, `doc #>> '{a,b}' = $1`, `lower(email) = $1`, `upper(code) = $1` | A B-tree on that expression. A path may have 16 names, and 256 bytes in them. |
| `owner = $1 OR EXISTS (SELECT 1 FROM admins WHERE id = $1)` | A B-tree on `owner`. The engine reads the whole table only for a user who is in `admins`. |

- **With `AND`,** the engine combines the conditions that have indexes into one lookup key, and tests the others on the rows that it finds. If it must choose between that key and a subquery, it prefers a column with more than 8 distinct values,
  then a column with an index, and then the kind of condition that it expects to match fewer rows. It does not look rows up by a subquery that matches much of the table. All nodes make the same choice, because they all get the same statistics.
- **With `OR`,** every branch needs one of these conditions.
- **A range** is rounded outwards to at most five fixed *buckets*, which together are at most four times as wide as the range. Shapes whose ranges overlap share the buckets' rows.
- **Any other filter works, but is [a scan](../../docs/operations.md#scans),** which means that its first sync reads the whole table. If it has none of the conditions above, even without an index, the engine must also test it against every change to the table.
  The engine cannot look rows up by a range of text, an expression that is not listed above, a range type or a partial index.
- **A subquery is stored once for all who use it.** It is cheapest if, apart from its lookup key, it tests only booleans and NULLs, as in `org_id = $1 AND NOT archived`.
- **A subquery with no lookup key,** such as `(SELECT id FROM projects)`, keeps a value in memory for every row of its table, at about 250 bytes each.
  If it has over 100,000 values, and at least half as many as the outer table has rows, the engine scans the outer table too.
  Otherwise it goes through the subquery's values for each page that it sends. With millions of values, that delays the node's other clients by seconds.

Queries that differ only in their constants share one query plan, whether you write `owner = $1` or `owner = 7`.

### When indexes or statistics change

To make a filter cheaper, create the index, run `ANALYZE`, and wait a minute. No client has to refetch.

The engine reads each table's indexes and statistics every `--statistics-interval` (60 s). If an index has been created or dropped, or an estimate is off by a factor of two, it writes the new facts into its log of changes.
Every node then switches to the new access paths at the same point in that log.

A client's [handle](../../docs/protocol.md#handles-and-offsets) records which access paths it is using, so clients change over as follows:

- If a query's access paths have not changed, its handle stays the same.
- A client that is in the middle of a first sync, or is catching up on changes from before the switch, stays on the old paths. It gets a new handle at a later request.
- A stream of server-sent events or a [channel](../../docs/protocol.md#channels) changes over without interruption, after a few heartbeats. The node loads the new views in the background, for at most 200 clients a second, and switches each client between two transactions.

The engine drops what it stored for an old access path once nobody has used it for `--retention`. It remembers the last 16 revisions of each column and the last 32 of each query. A client that makes no request during more revisions than that may be told to refetch.

## What it costs

The first query that uses a collation waits while Postgres, and then the node, sort the sample. That takes up to 0.2 s, and is repeated after Postgres restarts.
While Postgres is down, a node that has not yet made the check answers such queries with 503.

A range of text cannot be an access path, so give the filter another condition that can. Comparing two Latin texts takes about 0.1 µs with ICU and 0.3 µs with glibc. glibc takes microseconds for each character for which it has no rule.
ICU collations that read accents backwards or ignore punctuation, such as `fr-CA` and `th`, are slower to sort by, and a further page in one of them is read from the start of the order.

For a long run of certain characters, both libraries take time in proportion to the square of the run's length. In ICU those are combining marks. In glibc they are anything but the letters that it knows, which includes digits, emoji and Hangul.
So the engine refuses to order a text that has a run of 4 KiB of them, and may refuse one with 2 KiB. The shape then [fails](../../docs/queries.md#errors-in-a-row).
Shorter runs can still take glibc seconds, so the engine compares such texts by itself, with the locale's own tables and to the same result. It does that for any text of over 256 bytes, from glibc 2.31 to 2.43, which makes an ordinary comparison take about twice as long.
In ICU and with any other glibc, it refuses a text that has many long runs. With such a glibc, that can be a few paragraphs of Korean, or some tens of kilobytes of Hindi or Thai.
Two texts that differ only in accents or case must be read to their ends. So `ORDER BY` does that once for each text of over 256 bytes, and keeps a sort key, which counts as eight times the text's size.
A shape fails if it would have to return a text of over 1 MiB. The limit is 32 KiB with any other glibc, and in an ICU collation that normalizes or has the strength `identic`. Those of Greek, Hebrew, Persian, Vietnamese, Hindi and most other languages of India normalize, among others. Order by a shorter column, or add `COLLATE "C"`, which has no such limit.

## The work of one filter

The engine counts the work and the memory that a filter takes, in *steps*. A step is a nanosecond or two, or about a byte. Beyond these bounds the request gets a 400 that says "too much work or memory".

| | steps |
|---|---|
| Planning | 16 million, and 256 for each byte of the filter and its parameters |
| Testing one row | 32 million, and more for each byte of the columns that the filter reads: 72 for the first 2 MiB, and then 8 |
| Going through the rows of a subquery that one row depends on | 1,000 million, not counting the first 1,000 of each row |

That is enough for ten tests of an array of 40,000 members, or five of `ILIKE` on a megabyte of text. A filter that stays within it but is costly takes turns with other work, so it slows only its own clients.
If a subquery's filter is costly on thousands of rows, the engine does not test them all beforehand. It reads the rows that their values name, and tests each of those, so the answer is the same.
A seek does without constants that are costly to sort, such as a text of over 14 KB in a collation, and then reads more rows.

## Errors in a row

Some rows make a filter fail, by a division by zero, an overflow or a bad cast. Postgres would raise an error for the query, and the engine likewise fails the shape, with a 400. It never guesses whether the row belongs.
A client that is following the shape is first told to refetch, so it carries on if the row has gone. A subquery's row that the query never asks about fails nothing.

Unlike in Postgres, a guard always protects an expression, in whichever order you write the two. `n <> 0 AND 10 / n > 1` never fails, and nor does `10 / n > 1 OR n = 0`.

The engine fails on a few rare rows that Postgres can handle:

- arithmetic on numbers of over 2,000 digits;
- comparing jsonb that is nested over 64 deep;
- shifting an integer by its whole width;
- a `replace`, or a separator, that adds over 16 KiB to a text;
- casting text that is written in a format not listed [above](../../docs/queries.md#what-a-filter-can-say);
- changing the case of one of 373 letters whose case may have changed since Unicode 10. The only common ones are Georgian letters in `upper`;
- `lower` or `ILIKE` in an ICU collation or `pg_unicode_fast`, if libraries disagree on whether a `Σ` ends a word. That takes a neighbour that is not common beside Greek, or nothing but marks and apostrophes before it;
- a `LIKE` that takes more than 64 steps for each byte, which needs a long pattern that nearly matches all along a long text;
- [ordering](#what-it-costs) a text that has kilobytes of symbols in a row, or sorting by one of over 1 MiB in a collation;
- a row on which the filter takes [too much work](#the-work-of-one-filter).

A Georgian letter and a shift have expected failures in [`unusual_values.rs`](../../crates/sharedview/tests/protocol/unusual_values.rs).

The engine also accepts a few things that Postgres refuses. They are `==`, and comparing two text columns whose collations differ but would give the same answer.
It follows Postgres 18 even on Postgres 15, so it accepts casts of a jsonb `null`, infinite intervals, and numbers such as `1_000` and `0xff`.

## The cost of a window

**Postgres needs no index for the order,** and is never asked to sort. The engine reads rows in *groups*, such as the tasks of one project, once for everybody, and sorts them in its own store.
A window's *reach* is all the groups that its filter leads to, such as the tasks of all the user's projects. The first window over a reach that nobody has read waits until **all** of that reach has been read, and not only 50 rows. A window with no filter reads the whole table.

| what | costs |
|---|---|
| A window | 2 KiB on a serve node, whatever its limit. It remembers only its *fence*, the place in the order where it ends. |
| The rows near the fences | At most `--window-bytes` for the whole node. A row is cached once, however many windows have it. With less memory, windows read the store more often and give the same answers. |
| The sort keys | About 100 bytes on a store node for each row and order, up to `--sort-bytes`. |
| A change inside the fence | A few microseconds for each window, and no read. |
| A change beyond the fence | Next to nothing. It is not even shown to the windows. |
| A run of deletes | One read for every 32, or for every half of the limit if that is more. Members of a team share the read of the team's rows. |
| A transaction of any size, or a *move*, in which a change of membership brings rows in or takes them out | In proportion to the limit. The rest of its rows are not evaluated, and those of a move are not read. |
| A large or popular team that other windows on the node read | No read of its rows for a first sync, for joining it, or for a resume within about 25 s. The filter must be only the subquery. |
| Any other resume | One read of the window as it was at the client's offset, and then the changes to its reach since. A page of those that has many large moves may be worked out twice. |

A filter that few of the reached rows pass makes reads long, because every reached row must be tested. Give such a filter [an index by which the engine can find its rows](../../docs/queries.md#making-a-filter-cheap).
[The architecture](engine.md#windows) says how windows work, and [the journal](../windows.md) why.

## How a user's limits are counted

These limits stop one user from taking over a node. You can change them in the shapes file, and these are the defaults:

```toml
[limits]
requests_per_user = 1000         # requests that are open at once, and queries on channels
shapes_per_user = 2000           # different shapes, or different values for them, in a minute
source_bytes_per_user = "64MiB"  # bytes read from Postgres in a minute, for a `request` parameter or by a client's key
filter_bytes_per_user = "64MiB"  # memory for the filters and lists that a client sends: 1/32 of --view-bytes, and at least 8 MiB
```

Each node counts them separately, for each `sub`, and answers 429 to a user who exceeds one. If a user has too many requests open, a new one first waits up to a second for another to close.
These limits bound how much a user can hold, and not how often they can ask. Each single query is also bounded by `--group-bytes`, and by [the limits on filters](../../docs/guarantees.md#filters).

`filter_bytes_per_user` counts about 7 KB for a query, and 320 bytes for each item of a list, until a minute after the query has closed. Give an edge the `--view-bytes` of its serve nodes.

`source_bytes_per_user` counts the rows that the engine had to read from Postgres for the user's first syncs and subqueries. Rows that the engine already has, or is reading for somebody else, cost nothing.

- A read's size is known only when it ends, so a user can exceed the budget by two reads. They must then wait until the excess is paid off, which takes an hour or two at most. Their streams that are already live go on.
- A read counts however it ends. If Postgres is still being read when the request fails, the rest is counted when that ends. A read that is refused counts as at least two minutes' budget.
- A lookup by a unique key counts 1 to 4 KiB for each key in place of its bytes, even if the engine has the row or there is none.
- Rows that enter the shape later are not counted, as when the user joins a team.
- Each read holds an eighth of the budget as a deposit. If its store node crashes or is cut off, the deposit is charged in place of the bytes that were not reported, however many they were.

A user can also keep at most 200 connections open, or `requests_per_user` + 100 if you set that. When requests are queueing for `--first-sync-bytes` of memory, each user has only one place in the queue at a time.

To keep tables out of reach altogether, list the permitted ones: `--allow-table tasks,team_projects,team_members`. Any other table then gets a 403, even in a subquery or a named shape, and the engine does not ask the database about it.
