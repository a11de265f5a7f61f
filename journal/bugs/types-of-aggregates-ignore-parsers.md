# The types of aggregates ignored parsers

A model's review of the client's adapters at `e2cbe868` found this. Its script is `apps/types-of-aggregates-ignore-parsers`.

## How it showed

With `--parser int8=number`, a count was a number and was typed as a `bigint`. The flag was refused if no column was an `int8`.

## Cause

The client's types guessed an aggregate's type from its column's TypeScript type, and knew nothing of the parsers.

## Fix

With any `--parser`, `sharedview types` prints each shape's types for `count`, `sum` and `avg`. It also prints those of `min` and `max` of a `varchar`, which are `text`.

## Cost

A file that was printed with `--parser` must be printed again to gain this.

## Tests

`clients/typescript/test/types/app.ts`, and `the_types_are_those_that_the_client_is_tested_with` in `crates/sharedview/tests/protocol/shape_tools.rs`.
