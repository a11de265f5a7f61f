# A large commit outlasted every token

A model's review of the known issues at `e2cbe868` found this. Its script is `admitted/large-commit-outlasts-every-token`.

## How it showed

With tokens of 5 s and a link of 500 kB/s, Electric's client downloaded 40 MB in 150 s, and never got a commit of 19 MB.

## Cause

Every response was cut 5 s after its token expired, and no offset lies inside a transaction.

## Fix

What matters is when a change was committed, and not when it is downloaded. A response now goes on after its token has expired, until its client takes nothing for 10 s. A long poll's end was already fixed in its headers. An event stream finishes the transaction that it is in, and drops all that follows.

## Cost

A slow reader keeps its request for longer than its token, within its user's limits.

## Channels

A channel by POST cannot renew its token, and at first its shapes still ended when that expired. It now goes on to [a last checkpoint](long-resume-by-post-starts-again-at-each-token.md#fix).

## Tests

`a_transaction_that_is_being_read_outlasts_its_token_and_brings_no_later_one`, in [`slow_readers.rs`](../../crates/sharedview/tests/protocol/attacks/slow_readers.rs), which has a test for the POST too. The test that cuts off idle readers is unchanged.

## Second reading

A second model read the change, ran no script of its own on it, and found nothing.
