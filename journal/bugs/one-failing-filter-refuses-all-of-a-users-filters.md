# One failing filter got all of a user's filters refused

Found by a model's review of the permissions at `e2cbe868`. Its script is `permissions/one-failing-filter-refuses-all-of-a-users-filters`.

## How it showed

After a 400 for a division by zero, the user's new filters on any shape got a 429 for a minute.

## Cause

Every 400 was charged two minutes' budget, which was meant for a read that the source gave up on.

## Fix

That charge applies only if the source or a store has refused one of the subscription's reads. Any other 400 costs the bytes that were read.

## Test

`a_filter_that_fails_on_a_row_costs_its_user_only_what_was_read` in `crates/sharedview/tests/protocol/attacks/tokens.rs`, which got a 429 before.

## Cost

None.

## Second reading

A second model read the change, and found no fault in it.
