# Touching a project retested its tasks for every member

## How it showed

A model's test of the core found it at `e2cbe868`. Its script is `core/touching-a-project-retests-its-tasks-for-every-member`.

Sixty users counted the tasks of their recently active projects. One project had 30,000 tasks, and its `active_at` was written 20 times a second. No result changed, but the users got nothing for 29 of 30 s.

## Cause

A view keeps the columns that its filter reads, so each write was a new kind of row, and counted as a flip. Only up to 16 readers were asked whether the value had really flipped. With more, each write moved all the project's tasks.

## Fix

Before it locates a move, the engine [tests the subquery's filter on the old and the new row](../../crates/engine/src/moves/touches.rs). It does so once for each set of the filter's own constants, under every answer that the subqueries inside might give. If nobody can see a difference, nothing is read.

We rejected probing each reader for each write. A statement that touches a thousand projects of a large team would then stop the node.

## Cost

A batch with such writes lists the view's readers once, to find their constants. The proofs of one step stop at 262,144 units of work, and the remaining writes move their rows as before.
They also stop at about a thousand readers if those have groups of their own, and the project's rows seem cheaper to read.

## Test

In the engine's `touches.rs`: `a_touch_of_a_project_reads_none_of_its_tasks`, and for the other side `a_write_that_is_a_touch_for_all_but_one_reader_moves_the_rows_for_that_one`.

## Second reading

The fix held in [random runs against Postgres](each-change-of-permission-looks-up-every-related-row.md#second-reading), in which one transaction could change both a project and its team. The second test fails if one reader's constants stand for all.
