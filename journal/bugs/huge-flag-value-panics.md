# A huge value of a flag made the node panic

## How it showed

`operations/huge-flag-value-panics`. `--lease 18446744073709551615s`, and the like for four other flags, overflowed at the start or at the first client.

## Cause

The parsers of times and sizes had no upper bound.

## Fix

Every time is cut to 100 years and every size to 1 PiB, which mean no limit just as well. A period of under a microsecond, and over 4,096 threads, are refused.

## Cost

None.

## Tests

`crates/sharedview/tests/protocol/flag_values.rs`, which takes the flags from `--help`.

## Second reading

The greatest values of the four other flags that take a count, a microsecond for three periods and one byte for four sizes were tried on a running node. None made it panic.
