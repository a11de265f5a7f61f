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
  I had given `grown_page_bytes`, `fewest_candidate_bytes` and `fewest_deltas` a least value of zero, and `concurrent_pages` one. They became 1,024, 1,024, 8 and 4, which narrowed what is drawn. They now bind [only the simulation](#second-reading). The seeds above ran before it. After it, simulation seeds 700 to 1999 all passed.
- **A cohort that is far behind needs a tick,** since it waits a moment for the members of the last. The random test had never been 16 MiB behind, and ended with no ticks at all.

## Tests that changed

- The random test's last phase now gives ticks, but only in seeds that have shrunk `short_lag` and while a catch-up is waiting. Ticks in every seed could hide a task that nobody wakes.
- It allows a subscription to fall behind for `too_many_groups`, but only in seeds that have shrunk `values_per_step`.
- Three quarters of its seeds, and of the simulation's boots, now have a shrunk tuning. The tuning has dice of its own.

## Second reading

A model that wrote none of this checked the three changes to tests.

### Seeds 830 and 1111 showed a setting, and no fault

Both failed again with `801ff8c5` undone. To tell a stall from slowness, I lifted the limit of 60 s in a scratch build, and put amounts back to their unshrunk values one at a time.
The table has the virtual seconds of the longer of each seed's two recoveries, and the calls between nodes in the whole seed.

| put back | 830: seconds | calls | 1111: seconds | calls |
|---|--:|--:|--:|--:|
| nothing | 101 | 60,962 | 84 | 24,878 |
| `short_lag` | 26 | 19,970 | 115 | 29,270 |
| `fewest_candidate_bytes` | 68 | 47,643 | 68 | 19,400 |
| `fewest_deltas` | 7.5 | 12,026 | 64 | 18,906 |
| `concurrent_pages` | 12 | 15,922 | 6.1 | 7,210 |
| `grown_page_bytes` | 11 | 12,875 | 4.4 | 4,111 |
| the last four | 4.5 | 10,158 | 2.4 | 3,870 |

Each change also alters the rest of the run, so small differences mean nothing. But every run ended with right answers, and the time follows the number of calls: the node was reading, a few rows at a time, with some 20 ms for each round trip.
**My guess was wrong** that a tiny `short_lag` made each page wait for a cohort, which a client that is 16 MiB behind would suffer too. Seed 1111 is no quicker without it.
With the whole range and a limit of 900 s, seeds 2000 to 2399 all passed, the slowest recovery taking 56 s.

No deployment can have these values. No flag sets them, and a node always uses `Tuning::default()` for them. Pages that cannot grow are [a fault that was fixed](bugs/small-pages-never-catch-up.md), and the draw had undone the fix. A small `--page-bytes` is still drawn.

**But the floors narrowed more than they had to.** The engine's random test has no time limit, and lost pages of one moved row or one delta, and cohorts that run one at a time. Those are where a page's end is likeliest to be wrong.
`Tuning::shrunk` now takes a `Pace`. The random test has the whole range again, and passes in the same time. The simulation draws exactly what it did with the floors.

### The random test's two allowances stand

- **Ticks in the last phase** are needed, since `expects_more` waits for time to pass, and a driver always ticks. Five seeds in eight get none. I took out the `queue_if_due` at a cohort's end, a lost wake that a tick repairs, and 40 seeds caught it.
- **`too_many_groups`** is what a plain subscription must do past `values_per_step`, and its catch-up is still checked. The allowance also covered windows, which must be read afresh and stay live. It no longer does.
