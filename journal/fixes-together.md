# The engine's fixes, read together

Each fix since `3c7e024` was written and read by itself. This reading took the whole change to the engine, the serve role, the protocol, the store and the cluster, and looked for what goes wrong where two fixes meet.
It looked only for wrong answers, lost changes, panics and endless stalls, and found none.

## The rare paths, made common

Many of the new paths begin at a threshold that no random test reaches, such as 262,144 values or a key of 1 KiB. So a scratch build had those constants lowered, in several combinations:

| path | threshold in the runs |
|---|---|
| A move is left unlisted | 1 to 12 values |
| A page inside a transaction ends for its groups | 1 to 3 groups |
| A change has a spread | any |
| A window looks for twins, and sets its quiet views aside | any delivery |
| A costly page of a first sync may end early | any work |
| An offset counts rows | a key of over 5 bytes, with 3 cursors remembered |
| A row needs room of its own | 8 to 2,000 bytes |

- The engine's random tests passed in over 12,000 runs. In 4,700 of them the queries were made alike, and windows were copied 15,000 times, 2,500 of those beside quiet views.
- The simulation passed 990 seeds, with 6 million states. In 300 of the seeds, moves were left unlisted 8,166 times.
- 28 end-to-end tests passed against Postgres: the random ones, and those of migrations, moves, windows, collations and two promotions.

One seed seemed to hang, with a bound of 8 values, but ended after 15 s. When most transactions are left unlisted, a page ends at the first of them, and members at other positions each get a cohort of their own.
That is slow, but every such cohort answers somebody.

## Against Postgres, from outside

Three runs of 35 s had 44 clients of 11 queries on one table, by long poll, event stream, WebSocket and `POST`, half of them compressed. One run had the real thresholds.
Most keys had 1.5 KB, some rows had 300 KB, and the buffer and the memory for pages were tiny. A proxy stalled most clients. Transactions mixed backfills, moves and new columns.
Plans shared rows, pages were dropped and read again, and changes came in fragments. All 8,689 states were Postgres's, with no refetch.

Windows and comparisons on texts of around 256 bytes, where the engine's own tables take over from glibc, gave Postgres's answer in 6,459 states. The locales were `en_US`, `fr_CA`, `hu_HU` and `th_TH`, of glibc 2.36.

## Only read

- A subset that is diverted to other access paths.
- A promotion after which the source sorts in another way.
- An outline beside a column that an old row lacks. The kept row is padded first, so the outline takes no column's place.
- A version of a row that a screen dropped, under a move. The changes at both ends of any version that passes are kept.

## The Postgres side

Another reading took the whole change to the source, its SQL, ingest and the log. It found no wrong answer, lost change, privilege hole or crash. It found one stall, which has since been shortened: [many commits that cannot be streamed](bugs/uncommitted-value-replaces-the-slot.md#many-such-commits).

All runs had real processes, and compared every state of every client with Postgres's own answer. They judged neither delays nor whether a refetch was needed.

- **The upgrade from `3c7e024`,** for each of the three roles, on Postgres 15 and 18, with clients connected and writes going on. Each run then went back, forward again, and uninstalled. Some had migrations under way,
  or a migration, a hidden undoing or a value that cannot be streamed while the engine was down. The upgrade itself cost no refetch, and nothing was left afterwards. For a superuser and an owner, the upgraded functions and their privileges equal a new installation's, and either build uninstalls the other's schema.
  With event triggers, the first `VACUUM FULL` after the upgrade usually made a table's clients refetch, if it had a column that was added with a default. By reading, version 28 kept no proofs for that column.
- **Skipping,** on Postgres 15, 17 and 18, beside migrations, joins, hidden migrations, killed and paused ingesters, restarts, crashes and promotions. In some runs an open transaction kept the stream on the copy throughout.
  One skipped transaction had 9 million rows, and one migrated 400 tables while both ingesters were killed.
- **`SERIALIZABLE` migrations** of partitions and types, beside other such transactions. None of the application's commands failed. A stranger who set the triggers' `access` by hand caused no refetch.
- **A leader that was paused for 66 s,** across a skip. It went on in the same epoch.

A real jump of the clock was only read.
