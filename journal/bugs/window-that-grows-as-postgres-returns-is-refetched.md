# A window that grew as Postgres returned was refetched

A model's review of the core at `a105ae6d` found this. Its script is `engine/window-that-grows-as-postgres-returns-is-refetched`.

## How it showed

A request with `grows_from` that was in flight when the engine reconnected to a restarted Postgres got a 409 `shape_changed`. A record of twelve clients met it three times in two restarts. No row was wrong.

## Cause

`Shapes::grow` admits the smaller window once, but tries the larger one again in the new incarnation. `Handle::grow_into` took that difference for a change of shape.

## Fix

If the history differs, the request counts as overtaken. The node then answers it again from the start, and the smaller window's admission decides whether a restore or a new epoch calls for a refetch. It costs nothing.

## Test

`a_window_that_is_growing_is_admitted_again_and_keeps_its_rows`, in the serve crate's `incarnations.rs`.

## Second reading

It found nothing.
