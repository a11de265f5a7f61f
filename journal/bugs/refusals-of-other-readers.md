# A reader got another's refusal, or one that had outlived a `TRUNCATE`

## How it showed

It was found by reading, and then shown by the tests below.

## Cause

A reader took a fill's 400 for its own if it wanted as *many* groups as the fill had. That count was wrong once a move had taken one of its groups away. And a group that was too large was refused for a minute, whatever happened to its table.

## Fix

A reader accepts a fill's 400 only if every group of the fill is its own. Otherwise it asks again alone. A refusal is forgotten when its table is truncated or rewritten.

After a `DELETE` the refusal still lasts for the rest of its minute. Otherwise every write to a group that is too large would have it read from Postgres again.

## Cost

None.

## Tests

`a_refusal_does_not_outlive_a_truncation` and `a_reader_does_not_get_anothers_refusal_when_a_move_has_taken_its_group` in `crates/store/tests/store/bystanders.rs`.
