# Rows that came due made a resume slow

## How it showed

A model's review of filters on the time found it at `e2cbe868`. Its script is `clock/rows-that-came-due-make-a-resume-slow`.

A client that was away while 250,000 of its team's rows came due took 25 s to resume.

## Cause

A group has the rows of many ticks in no order. Each page of catch-up read all of them, and kept only the few thousand earliest. A subquery's moves that are found through the readers' own groups had the same fault.

## Fix

A page that overflows with such rows begins again at once with the memory of 16 pages, which is what the largest cohort has (`Cohort::needs_room`). It counts as 16 against the node's bound on pages.

## Cost

One client's response can be as large as those of a large cohort are.

## What is left

Beyond that memory, which holds about 100,000 moved rows, each page still reads them all. A million rows that came due are thus read about ten times. Reading in the order of time would end that, and was not tried.

## Test

`the_work_of_a_resume_is_in_proportion_to_the_rows_that_came_due` in the engine's `ticks.rs`. Four times the rows took 13 times the work before the fix.

## Second reading

Another model read the change, and found no fault.

A further model found no wrong rows and no endless catch-up in [three runs on the real system](moving-projects-makes-filtered-windows-late.md#second-reading).
