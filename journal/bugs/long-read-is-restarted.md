# A read that took longer than a lease began again for ever

## How it showed

The first sync of a window, or a page of catch-up, needed longer than `--lease`, because its filter rejected most of a large group. Its client got 503 for ever (`engine/long-read-is-restarted-for-ever`).

## Cause

A reader holds the history of its views for one lease, and never renewed that hold. When it expired the reader threw its work away, although it was advancing, and even if it had no views.

## Fix

A reader renews its holds whenever it goes on, once they are half a lease old. So the lease limits only its silences. After a longer silence it still goes on, unless one of its views has really lost history that it needs.
Holds are not renewed while the views' history is over its bound in bytes, so that bound still holds.

## Cost

A long read keeps its own views' history for as long as it runs, within that bound.

## Tests

Two tests in the engine's `backlogs.rs` have a store that takes a third of a lease for each page, while the views change.

The first version took a view that had been dropped to be one that nobody needed, and the simulation found a wrong answer with it before it was merged. Another reader had given the view's parent its history back.
A third test has that case.

## Second reading

The renewal was read against views that are trimmed, dropped, made again and extended while a hold has expired. A view that is made again has a new id, so the reader begins again.
A slow client cannot prolong a hold, since a task ends with its page. Nothing broke in 800 new seeds of the simulation, or in 1,500 of each `random` test. Both tests of long reads fail without the renewal.
