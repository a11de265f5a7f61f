# An imported policy printed `json` as `jsonb`

A model found it in a second reading of the fixes to permissions. Its script is `second-reading/imported-policy-prints-json-as-jsonb`.

## How it showed

`::json ->> 'account' NOT LIKE '%"banned":true%'` hid the rows from a banned user in Postgres, and its shape showed them.

## Cause

`->>` gave one text for both types. A `jsonb` is printed with spaces, but a `json` stays as it was written.

## Fix

Such a claim is imported with `as = "compact"`, which has no spaces. `--against-rls` sets the claims in the same way.

## Cost

It is one more value of `as`. It sorts an object's keys, so it is not exact for a gateway that writes them in another order, or with spaces.

## Test

`a_claim_that_is_read_as_json_is_not_printed_as_jsonb`, in [`imported.rs`](../../crates/sharedview/tests/protocol/shape_tools/imported.rs).
