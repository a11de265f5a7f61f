# A second process said that it was ready, and then exited

## How it showed

A model's test of the operator's procedures found it at `e2cbe868`. Its script is `operator/second-process-says-ready-and-then-exits`.

A process with a slip in `--allow-scan` answered 202. Once the first had been stopped it exited, and nothing served.

## Cause

The serve role's configuration was built only after the takeover.

## Fix

It is now built before the process stands by, as the other flags' are.

## Cost

None.

## Test

`a_process_with_a_mistake_in_a_flag_exits_instead_of_standing_by` in `crates/sharedview/tests/end_to_end/standby.rs`.

## Second reading

Reading found no new fault. The script was not run again.
