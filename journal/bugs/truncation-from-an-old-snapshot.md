# A partition's truncation from an old snapshot was ignored

## How it showed

`source/truncation-from-an-old-snapshot-is-lost`. Clients kept the rows of a partition that was truncated at `REPEATABLE READ`.

## Cause

The trigger labelled its event with the secret that its snapshot saw, which was that of a history that had ended.

## Fix

The event has no label, like a departure, and so counts in every history. The other events that an application's transaction writes come with a list of the tables that its snapshot sees as they are, which has no label either.

## Cost

None.

## Tests

In `crates/postgres/tests/source/other_histories.rs`: `a_truncation_counts_although_its_snapshot_is_of_an_earlier_history`. The script now ends no history in its first step, so this test ends one itself.

## Second reading

It was only read, along with the other events that carry a secret. Nothing was found.
