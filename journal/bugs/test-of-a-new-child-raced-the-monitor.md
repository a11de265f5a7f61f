# The test of a new child raced the monitor

A model's run of CI on busy cores at `e2cbe868` found it.

## How it showed

`switched_off::each_version::a_new_child_costs_only_its_parent` failed once on Postgres 15, with "the engine's setup in the database has changed".

## Cause

The test was wrong. Before Postgres 17 it switches the event triggers off by altering them, and the monitor, which looks once a second, then ends the session on purpose. The test passed only if it finished first. A pause of 2 s reproduced the message.
The next session has the same history. Every table leaves, as the manual says of migrations with the triggers off, and as the test already expected.

## Fix

On those versions the test waits for the session to end, and opens the next. It requires the same history, that neither session passes on a change of the parent, and that the parent leaves.

## Second reading

The test is as strict as before. It keeps both assertions on every version, and before Postgres 17 it adds the reason for the session's end and the history's identity.
