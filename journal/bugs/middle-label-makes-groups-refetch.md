# A label before another made an enum's aggregates refetch (fixed)

The independent checker flagged this at `4bf6f264` and again at `40393311`, where three labels caused 47 refetches in one run. No row was wrong.

## Cause

A client keeps the sort keys of its groups, and of the values of `min` and `max`. A label's key was its place in the enum, so `ADD VALUE … BEFORE` moved the keys of all later labels, and [the handle had to change](new-enum-label-breaks-a-minimum.md).

## Options

| option | why not |
|---|---|
| Put the new label's key between two of the present keys. | Those are consecutive integers, and the next column's key follows at once. No bytes lie between them, so no fix exists for a stream that has such keys. |
| Use Postgres's `enumsortorder`. | Every such aggregate would refetch at the upgrade, and the catalog would need another value from Postgres. |
| **Keep spaced ranks in the catalog.** | This was chosen. |

## Fix

A column that joins the catalog gives its labels ranks that are 2³² apart. A new label takes the middle of its gap, and no other moves. The handle has only the labels that were there when the ranks were given out. They are given out afresh if a gap is full, or if a label is renamed, and the aggregate then refetches.

A column that an earlier release has stored has no ranks, so its clients resume across the upgrade. It gets them at its first label that is not at the end, which costs one last refetch.

## What is left

Windows still use places, since the store sorts by those, and our client [refetches them](last-label-makes-groups-refetch.md#what-is-left) at any new label. A comparison such as `FILTER (WHERE severity < 'low')` has a place in its formula, which renames the sort keys of its groups. Our client then refetches too, though the engine sends no 409.

## Tests

`a_new_label_before_others_makes_an_aggregate_refetch_only_if_it_must_move_their_sort_keys` replaces a test that required a 409 at the first such label. For the same four aggregates it requires keys in the right order at each of 32 labels, and the 409 at the 33rd. The last step of `a_label_at_the_end_of_an_enum_costs_its_groups_no_refetch` now requires the right order too, in place of a 409.
