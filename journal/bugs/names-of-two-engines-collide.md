# The names of two engines collided

## How it showed

`operations/names-of-two-engines-collide`. An engine with `--name facts` took the default engine's publication `sharedview_facts` for its own, and altered it. The default engine's clients refetched.

## Cause

An engine's two publications are its name, and its name with `_facts`.

## Fix

A name that ends in `_facts` is refused. No other kind of object has such a pair: a slot ends in its database's oid, and each trigger in a word of its own. The engine also refuses to replace a publication `…_facts` that has other tables than its own.

## Cost

Those names cannot be used.

## Tests

`a_name_that_is_another_engines_publication_is_refused` in `crates/sharedview/tests/protocol/flag_values.rs`.

## Second reading

The names of the slot, the triggers and the temporary functions were read for another pair that collides, or that Postgres would cut at 63 bytes. None was found.
