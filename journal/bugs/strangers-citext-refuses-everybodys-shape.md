# One user's `citext` got a shape refused for everybody

Found by a model's review of the aggregates and new types at `e2cbe868`. Its script is `totals/strangers-citext-refuses-everybodys-shape`.

## How it showed

Once a row had the capital U+1C90, every first sync of `email = $1` got a 400.

## Cause

The comparison becomes `lower(email) IN (…)`, and `lower` fails on a letter whose case depends on the version of Unicode.

## Fix

Such a text is unequal to every constant that it could not become in any version. Lookups by `lower` or `upper` already relied on that, and both now ask `Casing::are_settled`.

## Test

`a_letter_of_unsettled_case_is_unequal_to_a_text_that_it_could_not_become` in `crates/query/tests/query/casing.rs`, which failed before.

## Cost

None.

## What is left

A user whose own value has such a letter still gets a 400, as does a comparison with another column or a subquery (K65).

## Second reading

A second model read the change, and found no fault in it.
