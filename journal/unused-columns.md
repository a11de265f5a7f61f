# Columns that a query does not use

## The problem

A shape that lists its columns still paid for all the others, in two ordinary cases.

- **A backfill of a new column** gives such a shape no event. But each row was kept until the commit, so the buffer overflowed, and every client read the whole transaction again from the store.
- **A resume** read [both whole rows of each change](bugs/resume-after-minutes-away.md), though a list of titles has no use for the documents' bodies.

## What was done

A stream depends only on the columns that its plan reads or returns. [Leaving wide columns out of the log](wide-rows.md) already relies on that. So sifting now passes over an update whose two rows agree in those columns, and a catch-up names them in its read of changes.
The store leaves out the others as it fills the page, and scans at most 16 MiB for one.

Each figure is one run of one process, without LTO, on a saturated machine. The two builds ran at the same time.

| | before | after |
|---|--:|--:|
| A backfill of 400,000 rows under 200 shapes: the last has an edit in the same commit | 3.8 s | 1.1 s |
| the engine's CPU | 3.5 s | 1.4 s |
| subscriptions dropped from live delivery | 200 | 0 |
| A resume across 6,000 updates of rows of 9 KB: the engine's CPU | 110 ms | 56 ms |
| pages | 104 | 7.5 |

## Not built

- **Naming the columns in first syncs and moves.** Their pages are shared with subsets and with other plans.
- **Having the store drop changes** that fail the cohort's filter, or agree in its columns. A window takes the id of an unfinished transaction from the page's changes. With none of them in the page, it would skip the rest of that transaction.
  So a client that resumes across a backfill still reads all of it.

The rule for [a refetch](long-resumes.md) weighs the narrowed changes against whole rows, so such a client is now less often told to refetch.

## Second reading

Another reader found nothing. These guesses were wrong:

- *A cache keeps a stale column, and gives it to another plan.* Summaries and tallies are for one plan, and hot groups read whole rows.
- *A row that is backfilled and moved in one transaction has another place in a live stream than in a catch-up.* Changed and moved rows are both ordered by position, group and key.
- *A window's order or a relation's link uses a column that is left out.* Both must be returned.
