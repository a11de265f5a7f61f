# Outside UTC, `import-rls` left out a function whose time has an offset

A model's review of the operator's tools at `37179653` saw this once. It has no script.

## How it showed

A policy called a function with `'2027-01-31 09:00+00'` in it. The table was left out, with the advice to write the time just so.

## Cause

The import reads a function in two zones, and compares how they print. Before printing the second it went back to the default zone, which is no longer the UTC of the engine's sessions.

## Fix

It goes back to UTC. That costs nothing.

## Tests

`outside_utc_a_function_whose_time_has_an_offset_is_imported`, in the protocol tests.
