# Commands fail on a subscriber that was prepared by the manual (open)

A model's review of the operator's tools at `a105ae6d` found this. Its script is [`runbooks/commands-fail-on-a-prepared-subscriber`](../../tests/known-issues/runbooks/commands-fail-on-a-prepared-subscriber.mjs).

## How it shows

The manual's query makes the engine's tables on a subscriber, with columns of `text`. There, `shapes check` and `explain` fail with "operator does not exist" for any table whose key is a unique index.

## Cause

`HAS_KEY_CHOICES`, in `describe.rs`, takes any table of that name for the engine's.

Open.
