# A fill whose read was cancelled or retried was charged to nobody

## How it showed

It was found by reading, after one failure of `attacks::tokens::a_user_can_make_the_source_read_only_so_much`. We have not shown that it caused that failure.

## Cause

Only the page of the read that asked for a fill said what the fill had cost. If that read failed, the fill went on, and the retry found the group resident.

## Fix

A store node remembers the groups of such reads for up to two minutes, and charges them to the next read that includes them. It remembers up to 65,536 groups, and none whose key has 128 bytes or more.

## Cost

If the reader never comes back, another reader of the same groups may pay, as it would have if it had come first.

## Tests

`a_fill_whose_read_was_given_up_is_charged_to_the_retry_and_only_once` in `crates/store/tests/store/bystanders.rs`.

[A later fix](given-up-read-is-charged-to-nobody.md) replaced this one and its test. The read that began a fill now pays for it.
