# One tuning, which tests shrink

## The problem

The engine had 116 constants. Many choose between two ways, at sizes such as 262,144 values or 1,024 members. The random test has under 50 rows in a table and 40 clients, so it took only one of the ways, and the other had only the tests that were written for it.

## What was done

74 of them are now fields of `Tuning`, in one table. Each is in proportion to the deadline, in proportion to the memory, or fixed. `Tuning::new(2 s, 4 GiB)` gives the old values, and the flags' defaults. Constants stay beside their code if they are estimates of
a cost, sizes of a data structure, or limits past which a query fails, which must be the same on every node.

A field is a `Threshold`, and code compares through it, so a debug build counts each time that it is reached. A new threshold is thus drawn and checked without anybody adding it to a test. Metrics for each would have cost a release something, and line coverage would not fail a test.

`Tuning::shrunk` leaves a quarter of the seeds at the defaults. The others shrink an eighth, a half or seven eighths of the amounts to within 64 of their least values. The simulation draws at each boot, so a client resumes on a node that pages and cuts in other places.

## What it reached

Of 400 seeds of `every_state_is_right_on_both_sides_of_every_threshold`, between 5 and 356 reach each of 69 thresholds. Shrinking alone reached 64: quiet views, cohorts that give way and cohorts that are divided by need also take a certain kind of query or of slow store, so the test has a workload for each.

Five are not reached there. `first_subset_rows`, `many_candidates`, `long_row_bytes` and `sorting_work` need subsets, arrays or a collation, and the tests of those reach them at their default values. **No test of the engine reaches `spare_groups`** but by luck.

## What it found

I expected a wrong answer, and found none: in 5,000 more seeds of the random test, in 1,300 of the simulation, or against the streams of `2b732361`.

- **Three floors are what makes a client gain on the log.** Simulation seeds 830 and 1111, at `3b0065da`, drew pages of one row that could not grow, with one to three of them at a time. Their clients moved on, with right answers, but had not caught up after 60 s.
  I had given `grown_page_bytes`, `fewest_candidate_bytes` and `fewest_deltas` a least value of zero, and `concurrent_pages` one. They are now 1,024, 1,024, 8 and 4, and a smaller tuning is refused. That narrows what is drawn. The seeds above ran before it. After it, simulation seeds 700 to 1999 all passed.
- **A cohort that is far behind needs a tick,** since it waits a moment for the members of the last. The random test had never been 16 MiB behind, and ended with no ticks at all.

## Tests that changed

- The random test's last phase now gives ticks, but only in seeds that have shrunk `short_lag` and while a catch-up is waiting. Ticks in every seed could hide a task that nobody wakes.
- It allows a subscription to fall behind for `too_many_groups`, but only in seeds that have shrunk `values_per_step`.
- Three quarters of its seeds, and of the simulation's boots, now have a shrunk tuning. The tuning has dice of its own.
