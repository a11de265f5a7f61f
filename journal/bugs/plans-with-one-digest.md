# Different plans had one digest

## How it showed

A user got 40 rows that his filter rejects (`query/shared-plan-skips-a-subquerys-condition`), and another lost half his rows and a delete (`sharing/shared-plan-has-another-users-paths`). Each had been given the plan of an earlier user with the same filter and other constants.

## Cause

A node shared plans by digest alone. The digest was put together by hand. It left out `Select::keyed`, and it joined the access paths and the routes into one list.

## Fix

A node shares a plan only if `Plan::is_same_as` confirms it. That uses the derived equality of every `Select`, so a new field cannot be forgotten.

If a filter has an `OR`, its digest now also covers every field of every `Select`, and its version has changed, so that a client which holds wrong rows refetches.
Other filters keep their digests, which their handles carry through an upgrade. Without an `OR` a select has one access path and each route has one, so the list cannot be divided in two ways. The select is then keyed exactly if each of its conditions gave a part of the path's key, and its operator is an exact one. `@>` and `?&` are exact only with one element, so there `is_same_as` alone tells the plans apart.

## Cost

Clients whose filter has an `OR` refetch when they move between an earlier build and this one. That includes a comparison of rows by order, and a boolean `CASE`. After a label is added to an enum, new subscriptions that read it share a second plan until the old ones end.

## Tests

`sharing.rs` in the tests of `sv-query` and of `sv-engine`.

## Second reading

I looked for two plans without an `OR` that have one digest and differ in `keyed` or in their paths, and found none by reading. A cursor's paths are hashed together with their keys, so another choice of keys gives another handle.
Both scripts pass. Nothing was changed.
