# A crash applied a file that was overtaken

Found by a model's review of the core at `37179653`. Its script is `cluster/crash-applies-a-file-that-was-overtaken`.

## How it showed

A loose file rightly yielded to a later tightening. Its node then crashed and restarted, and every node served the loose file.

## Cause

The file's date was only in memory, so the restart looked like a deploy.

## Fix

[The date is saved when the file is given](../shapes-in-force.md#two-more-rules), and a restart with the same file keeps it. The node refuses the shapes that differ until a `SIGHUP`. Recording the file only once it has lost would miss a crash during the partition.

## Test

`a_crash_does_not_give_a_file_a_later_date`, in [`shape_instructions.rs`](../../crates/sharedview/tests/protocol/shape_instructions.rs).
