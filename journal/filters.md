# Filters: exactly as Postgres, on rows that stay text

**The problem.** A serve node judges every delivered row itself, about a million times a second across Kestrel, for
400,000 subscriptions that may take 2 KiB each. One answer that differs from Postgres's is a wrong state that nothing
later corrects. And the SQL comes from strangers.

## Decisions

**Equality with constants is a comparison of key bytes.** `a = $1`, `a IN (…)`, `a = ANY($1)` and `a = 1 OR a = 2` all
become one node with one sorted list of keys, printed at planning as Postgres would print the column. The cell is never
parsed, the same list names the groups to read, and all four spellings share a plan. The general way, parsing both sides,
is still there for `>=`, which gives the comparison. From `cargo bench -p sv-query`, best of nine, in two runs on a
machine with a load average of 80 to 115 on 32 cores:

| filter | parse and plan, µs | one row, ns | constants, bytes |
|---|--:|--:|--:|
| `assignee_id = $1`, by bytes | 8–16 | 25–41 | 56 |
| `assignee_id >= $1`, by parsing | 8–16 | 81–115 | 96 |
| `assignee_id = $1 AND` two nested subqueries, with views that cost nothing | 63–102 | 75–108 | 96 |
| `title ILIKE '%login%'` | 10–20 | 176–202 | 96 |
| `project_id IN` 5,000 values | 6,000–7,600 | 206–229 | 120,032 |

The price is that we must print exactly as Postgres does. For floats we do not promise that, so a float constant is
never a key. Booleans go the other way and stay in the plan: as a constant, `archived = false` would have stopped a
subquery's view from being a plain set of values.

**The evaluator asks "is it true?", not "what is it?"** `NOT` flips the question. So a subquery under only `AND` and
`OR` costs one probe, and never looks for NULLs. A row that one term rejects cannot raise another's error, which
matters more here than in Postgres: otherwise a row would fail a query only when routing happened to over-deliver it.

**`EXISTS`, correlations and joins are all `IN`.** A correlation is one more column of the key, which NULL simply fails.
A joined table is a subquery in its neighbour's filter. Views and routing know nothing of either, and a test shows that
the join form and the nested form name the same views.

**Whether a plan survives a migration** is answered by planning again and comparing digests. A list of dependencies
would be a second description of the planner, free to drift from it.

**`sqlparser`, fenced in.** A parser of our own was not built. The library needed two fences, and the second was a surprise.

- Its precedence is not quite Postgres's. We check every operand against Postgres's table, and ask for parentheses
  where the two could differ. With the check off, 30,000 random cases gave one wrong answer, to
  `NOT EXISTS (…) IS UNKNOWN`, and six filters that Postgres refuses, such as `a ~~ b || c`.
- We assumed that its recursion limit made it safe. Within 300,000 inputs the fuzzer overflowed the stack with some
  2,000 `JOIN`s in a row, which would have ended the process. Instead of patching that one rule, we hide from the
  parser every keyword that we do not use, so that most of its grammar cannot be reached.

## What the checks found

| found by | bug |
|---|---|
| comparison | `caseless_column COLLATE "C" = 'a'` was given a key, which the source would look up in the column's own collation, returning rows of other groups. |
| comparison | A date beyond year 294,276 failed when compared with a timestamp. Postgres does not convert it. |
| comparison | A jsonb `null` cast to a number, and the difference of infinite timestamps, failed. Postgres 18 has answers. |
| comparison | The difference of two timestamps did not overflow where Postgres's does. Version 15 wraps round, which we do not copy. |
| sweep of letters | The ICU in the test's Postgres has no Georgian capitals, and Rust has. Letters cased after Unicode 10 now fail by name. |
| spellings | `a>-1` was refused: the tokenizer reads `>-` as one operator. |
| fuzzing | The stack overflow above. |

Only the Georgian letters gave a wrong verdict on a row. We had expected that of numeric division, floats and `char(n)`.

## The long rounds

`SV_QUERY_FILTERS=250000` on each of Postgres 15, 16, 17 and 18 (`SV_QUERY_POSTGRES`, with the version as `SV_QUERY_SEED`),
and `SV_QUERY_FUZZ=2000000` with seeds 1 to 5 on Postgres 18. They take about two and four minutes each.

| | generated | damaged |
|---|--:|--:|
| cases | 1,000,000 | 10,000,000 |
| filters compared with Postgres | 758,991 | 462,308 |
| rows that agree | 29,953,567 | 18,284,565 |
| rows on which both have an answer, and differ | **0** | **0** |
| rows on which both fail | 338,931 | 168,998 |
| rows on which only we fail | 8,777 | 5,959 |
| rows on which only Postgres fails | 58,365 | 32,798 |
| keys that Postgres looked up to the same rows | 398,675 | 25,295 |
| filters that only we refuse | 145,704 | not counted |
| filters that only Postgres refuses | 5 | 3,615 |

A failure on one side is allowed where SQL leaves open whether an operand is evaluated, as beside a NULL or in a
subquery, and for the differences listed in `docs/queries.md`. Those rows were sampled, not all read. Three quarters of
Postgres's are two columns of different collations. Our refusals are many because the generator seeks out what we
cannot do, such as a nondeterministic collation. What only Postgres refuses is mostly `==` and `1AND`.

The first long rounds also failed for reasons in the test: it did not know that a refusal by name is allowed, that
version 15 overflows and has no infinite intervals, or that `IN(` is `IN (`. It was taught, and the same seeds were run again.

No fuzzing process took over 29 MiB. The slowest filter that we could write by hand, a list of 20,000 rows, took 132 ms
to plan in a debug build on the busy machine. It is now refused, but only after most of that work.

Of eight bugs planted by hand (in NULL rules, float promotion, paths, keys, precedence and the scale of a division), the
short round caught seven. The scale survived, since random filters seldom look at a twentieth digit, so there is now a
sweep that does, and it catches it. The sweep of letters was also run once with glibc 2.36's `en_US.UTF-8`.

## What reading found

Three wrong answers survived every round. Each now has an end-to-end test, which failed first:

- `IS NULL` was allowed on any type, but Postgres looks at a composite's fields. It is now refused there.
- The condition of a `JOIN` resolved names against tables that were joined after it.
- A new column can capture a name that a subquery had left unqualified. Queries that share a plan may differ in that, and only the first of them was asked.

Encodings were another blind spot: `length` and `_` differ under `SQL_ASCII`, and order under `WIN1252`. Another was `regclass` and its kin, whose text changes when another
object is renamed. Both are now refused where they could differ. The encoding travels in a collation's `case`, so that no stored format had to change.

## What a second reading found

It covered what the simulation does not run: HTTP, the evaluator, the decoder and fills. Each bug but the last has a test that failed first. None was in the evaluator.

- **A page's offset showed a forbidden key.** A page that runs out of time ends at the last row read, which the filter may have rejected, and its
  primary key went out in base64. Ending only at accepted rows would have left a sparse scan with no bound on its time, so the cursor is encrypted.
  The key is stretched from `--secret`, since an offset lets anyone test guesses at it.
- **One row stopped every table for good.** The walsender fails on a byte with no UTF-8 form, or on a `bytea` of 550 MB, at every attempt and
  even after the row is deleted. The slot is now replaced. The first fix had each ingester that had met the row replace it in turn.
- **A refetch for one stream left another with a deleted row.** Electric's client (1.5.28, run) shares its expired handles among the streams of a program, because
  in Electric a handle expires for everyone. Here it need not. Given that handle a few times, a stream starts again without `must-refetch`.
- **`not_null` was said where a null could follow**, and by its source that client then throws: in an array, under Postgres 18's `NOT VALID`, on a resume from before
  `SET NOT NULL`, and in a first sync while that migration was arriving. We had reasoned that gaining the constraint is harmless, which is true only going forwards.
- **Older minor releases lost changes, silently.** The tests run only the newest. If a table already has `REPLICA IDENTITY FULL`, its join takes no lock that waits for writers, and
  one that was open across it left the walsender with a stale catalog: a later insert was never streamed. That is Postgres's own bug, seen by hand on 15.12, 16.8 and 17.4 and
  gone in the release after each. A lock would mend the join, but not a table that is published by hand, so those releases are refused.

These were right against Postgres 18, through writes and in a fresh sync: TOASTed values with key updates, savepoints and reordered partitions; keys with quotes,
slashes and empty strings swapped under a deferred constraint; numeric keys that change scale; 1,599 columns; 17 odd types; and 45 subqueries across types.
In a cluster, a change of 430 MB reached its client, and one of 560 MB did not: it is over the limit on a message between nodes.

Settings were a third. With `gin_fuzzy_search_limit = 10` on the database, a fill through a GIN index gave 12 of a group's 100 rows, so the engine's connections now set it to 0.
