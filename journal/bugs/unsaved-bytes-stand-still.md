# The metric of unsaved bytes stood still

## How it showed

One run of the reviewers' `check history 740105` said that the log was not being saved a minute after a promotion. No client had a wrong state. The ingester that had lost the lead still reported its last `sharedview_log_unsaved_bytes`.

## Cause

Only the appender set that gauge, and only after it had found the end of the saved log. So the gauge kept its value when the appender ended. It also did not grow while NATS was out of reach, which is when an operator is told to look at it.

## Fix

The backlog sets it at each change, and clears it when it is dropped, as the spool and the monitor do with theirs. That costs one more update of a gauge for each batch.

## Tests

`unsaved_bytes_grow_while_nothing_can_be_saved_and_go_with_the_leadership`, in `crates/log/tests/log/gauge.rs`.

## Second reading

It held. The test fails without the fix. The rest was only read: the publisher and its two tasks are all that hold the backlog, so it goes with the lead. Those tasks end a moment after the publisher.
If that were after the same process had published as leader again, the gauge would be 0 only until its next batch or save.
