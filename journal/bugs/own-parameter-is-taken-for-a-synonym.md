# An application's `project_id` got a 400

A second model's reading of [the fix for restrictions under other names](restriction-under-another-name-is-dropped.md) found this. Its script is `own-parameter-is-taken-for-a-synonym`. No release had it.

## How it showed

A request with no `columns` got a 400 if it had a parameter such as `project_id`, `production` or `attribute_id`. `e2cbe868` ignores them.

## Cause

Synonyms were matched as misspellings are, and `project_id` is two slips from `projection`.

## Fix

Only a synonym itself or its plural is refused, in any case and with any punctuation.

## Cost

A misspelt synonym, such as `filtr`, is ignored.

## Test

`a_parameter_that_only_resembles_such_a_name_is_ignored`, in [`slips.rs`](../../crates/sharedview/tests/protocol/attacks/slips.rs).
