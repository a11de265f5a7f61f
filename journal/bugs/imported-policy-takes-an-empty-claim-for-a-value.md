# An imported policy took an empty claim for a value

A model's review of the permissions at `e2cbe868` found it. Its script is `permissions/imported-policy-takes-an-empty-claim-for-a-value`.

## How it showed

With `auth.email()` defined as `nullif(claim, '')`, the policy `auth.email() IS NOT NULL` gave a whole table to a guest whose address was empty.

## Cause

The import took a function in `auth` for a bare claim if its body had only certain words, in any order. `nullif` was one of them.

## Fix

No function is recognised by its name or its words. Each is written out, and only `current_setting` becomes a claim. See [the design](../design/imported-policies.md).

## Cost

The functions in `auth` must now pass the same checks as any other.

## Test

`a_claim_that_is_absent_empty_or_json_means_what_it_does_in_postgres`, in [`imported.rs`](../../crates/sharedview/tests/protocol/shape_tools/imported.rs), fails on the program of `e2cbe868`.
