# A lens paged in its scope's order, under a handle that named another (fixed)

## How it showed

A model's review of access paths at `abec9e5b` found it. `4bf6f264` did not have it. In both scripts the lens gives up between two pages of a first sync, and the client is then told that it is up to date.

- `paths/first-sync-loses-rows-when-its-query-becomes-popular`: 1,622 of 2,640 rows were missing.
- `paths/first-sync-with-related-rows-skips-some-and-repeats-others`: 1,184 of 5,120 were missing, and as many came twice.

## Cause

In `tags @> '{published}' AND tags && $claim` both conditions cost the same. The scope took the first, and the query took the claim. `Lens::bind` took any two lists of constants in one index for the same path. So the lens's cursor named a place in the scope's groups, and the own subscription read it as a place in other groups. Two `OR`s on the same columns did the same, and so would any other change of node between pages.

## Fix

[A scope makes the same choice as its queries](../one-choice-of-paths.md), and each plan records which conditions gave its keys. `bind` compares only that. These shapes are still derived. That entry has the cost, and says which clients refetch.

## Tests

- `scopes.rs` in the query crate's tests compares the two plans' keys, and checks which versions have changed.
- `switches.rs` in the serve role's tests changes between a lens and the own subscription after every page and every transaction. The planted bug `scope-has-rival-keys` brings the cause back, and fails it within 5 seeds.
