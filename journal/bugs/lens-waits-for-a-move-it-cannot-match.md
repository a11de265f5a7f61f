# A derived query waited for a move that it could not match (fixed for a live client)

## How it showed

A model's review of derived queries at `abec9e5b` found it, with the script `derived/joining-a-project-stalls-lists-of-other-projects`. A client listed only project 1. Its user joined project 11 while `tasks` was locked, and no query on its channel had a change for 7.6 s. `4bf6f264` did not wait.

## Cause

A scope read every small move's rows before its stream went on, and a lens cannot pass its scope.

## Fix

A scope's move whose read has been under way for 600 ms becomes a gap. That is the time for which a plan already waits for its views, so there is no new threshold. Each lens crosses the gap by reading the groups that differ for it. One that lists other groups reads none of them, and one that needs them waits as before.

Acting on the store's word that the table is locked was considered. It would be quicker, but a read can queue for a lock for seconds before it fails, and a large project is slow with no lock. One rule by time covers all three.

## What it costs

After a slow move, each lens of its readers crosses a gap, where it would have tested the moved rows. The slow read is cancelled, and the lenses that need its rows ask for them again.

## What is left

- A scope with an `OR` or an array as its key still waits. A gap would not help, because each of its lenses reads all the scope's groups to cross one.
- A client that is catching up still waits for the move.

## Test

`a_list_of_one_project_does_not_wait_for_the_rows_of_another_that_its_user_gains`, in the serve role's tests.
