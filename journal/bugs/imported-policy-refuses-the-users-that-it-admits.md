# An imported policy refused the users that it admits

A model's review of the permissions at `e2cbe868` found it. Its script is `permissions/imported-policy-refuses-the-users-that-it-admits`.

## How it showed

With `owner = auth.uid() OR auth.jwt() -> 'app_metadata' ->> 'role' = 'admin'`, every user without that claim got a 403. Reading an object or a list with `->>` refused everybody.

## Cause

A shape's claim had to be present, and to be a scalar or a list of scalars. Postgres gives NULL, or the text of the JSON.

## Fix

A claim can be `optional`, and `as` says which of Postgres's operators it is read with. The import writes both. See [the design](../design/imported-policies.md).

## Cost

A file that uses those keys is refused by `e2cbe868`, so upgrade every node before importing again.

## Test

`a_claim_that_is_absent_empty_or_json_means_what_it_does_in_postgres`, in [`imported.rs`](../../crates/sharedview/tests/protocol/shape_tools/imported.rs), fails on the program of `e2cbe868`.
