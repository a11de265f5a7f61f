# Narrow windows were late after a grant

## How it showed

One commit gave 50 agents an inbox of 25,000 conversations. Their windows with narrow filters took 3 to 25 s and 11 CPU-seconds, and the same filters without a limit 0.1. [The field report](../field-reports-at-4bf6f264.md#narrow-windows-under-a-move) has the figures.

## Cause

The move was read only as far as an unfiltered window would need. Each filtered window then paged through the whole order by itself.

## Fix

Such a window is now derived. [Its scope gets a gap](../large-tenants.md#a-scope-gets-a-gap-for-a-large-transaction), and the window reads just the new inbox from the row cache, which passes over the rows that fail a simple filter.

In one run on a busy machine, three grants took 1,746, 159 and 297 ms, and 1,200, 120 and 110 ms of CPU. The control took 991, 175 and 200 ms. The first grant reads the inbox from Postgres.

A window with a subscription of its own is as it was, and that is still a known issue.

## Tests

`a_window_that_is_not_full_reads_only_the_groups_that_a_grant_brings_or_writes` and `a_large_grant_gives_a_window_only_the_rows_that_enter_it`, in `sv-serve`.
