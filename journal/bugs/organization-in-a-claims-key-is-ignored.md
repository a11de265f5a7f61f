# An organization in a claim's key was ignored

A model's test of the client on devices at `37179653` found this. Its script is `devices/organization-in-a-claims-key-is-ignored`.

## How it showed

A write that was made under `"organization": {"acme": {}}` was applied under `{"rival": {}}`. The rows were not put in doubt either.

## Cause

Claims were compared by their leaves, and an empty object has none.

## Fix

For rows, an empty object is a value. A write also records the names of the nested objects that have no claim which counts, such as those with only roles. They are compared as a list is, so one that has only gained or only lost names holds nothing.

## Cost and limits

A write that was saved without those names is compared without them.

## Tests

They are in `clients/typescript/test`. `outbox.test.ts`: the stories "a write under {"organization":…". `ownership.test.ts`: "rows go if the organization changes only in the name of an empty claim".
