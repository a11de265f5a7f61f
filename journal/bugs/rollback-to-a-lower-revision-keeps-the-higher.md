# A rollback to a lower revision kept serving the higher

Found by a second model's reading of [the shapes in force](../shapes-in-force.md#second-reading). It has no script.

## How it showed

Revision 2 opened too much, and a deployment tool went back to the containers of revision 1. They were healthy, and served revision 2.

## Cause

A node cannot tell such a start from a late deploy, and took it for one.

## Fix

The file with which a node starts now contests the version in force whatever its revision is. The node answers 503 for the shapes that differ, and applies the lower of each limit. Its health check says to bring the file up to date, or to raise its revision. A lower revision still replaces nothing, and other nodes are not affected.

## Cost

A node that starts late, or restarts before its copy of the file is updated, used to serve the newer shapes. It now refuses them until its file is the one in force. Five tests expected the former. Each now requires a 503 for exactly the shapes that differ, and then that the higher revision is still in force.

A `SIGHUP` with a lower revision is still refused as a whole, with a warning, like any file that cannot be applied.

## A late deploy with no revision

This stays open, and no node can fix it. Take a cluster that runs file A and then file C, and a container that then starts with file B on a kept directory or in the same pool. B may have been written between the two and delayed, or after both. Every input is the same in both stories, and the second is an ordinary deploy, which must be applied. The same holds if B has run before, where the second story is an ordinary rollback. Only the operator can supply the order, and `revision` is how.

## Tests

`a_rollback_to_a_lower_revision_refuses_the_shapes_that_differ_until_it_is_raised`, in [`shape_instructions.rs`](../../crates/sharedview/tests/protocol/shape_instructions.rs). The late deploy is an expected failure there.

## Second reading

In a rolling deploy, an old node that restarts refuses the changed shapes while it passes its health check, until it gets the new file. Files with no revision do the same. We kept this, since such a restart looks the same as a rollback to a stopped container, and the other mistake is a leak. The five tests are as strict as before about which revision is in force.
