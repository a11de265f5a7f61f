# A resume over a renewed permission froze the node

## How it showed

A model's test of the core found it at `e2cbe868`. Its script is `core/resume-over-a-renewed-permission-freezes-the-node`.

A column that a subquery compares was updated 20,000 times in one row, while a client was away. When it came back, a bystander waited 12 to 29 s.

## Cause

A view keeps each version of such a row as another kind behind one value. Every question about one position visited all the kinds, so the resume took quadratic time.

## Fix

A value with more than four kinds indexes them by their lifetimes (`views/lifetimes.rs`). Probes, lookups of related rows and tallies all ask `Supports::around`, which gives the few kinds that may be present at the position.

## Cost

Such a value takes about 60 bytes more for each kind. A relation whose subquery reads it is looked up again at each of its changes.

## What is left

A lifetime runs from a kind's first appearance to its last. So a column that keeps returning to thousands of earlier values still has them all visited. A page of a catch-up is still located in one step.

## Tests

`busy_rows.rs` in the engine's tests compares the work of two resumes. Four times the updates took 16 times the work.

## Second reading

A second model read the change, and found no new fault in it.
