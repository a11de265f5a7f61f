# A label at the end of an enum made its groups refetch

A model's review of the core at `37179653` noted this. No row was wrong.

## Cause

Since [an earlier fix](new-enum-label-breaks-a-minimum.md), the handle of an aggregate that sends an enum's ranks has a hash of its labels. A label at the end moves no rank, but changed that hash.

## Fix

The catalog counts, for each column, the labels that have been added at the end since a rank last moved. An aggregate's handle, and the name in its sort keys, leave those out. Any other new label sets the count to zero, so that the hash covers more labels than it ever did.

We had feared that a leader of the last release would fail to record where ranks moved. Such a leader drops the count at the table's next migration, which can cost a refetch and cannot hide a move.

## What is left

The sort keys of a window that is ordered by an enum still get a new name at any new label, so our client refetches it.

We wrote the same change for windows, and took it back after reading its effects, without running it. The name comes from the plan's `format`, by which plans also share their encoded rows. A plan that is older than a label gives a row with it a key that says "refetch", and a newer plan of the same format would be handed that text from the cache of first syncs. The name needs a digest of its own, which edges would have to be sent.

## Tests

`a_label_at_the_end_of_an_enum_costs_its_groups_no_refetch`, in the protocol tests. `known_issue_a_label_at_the_end_of_an_enum_keeps_the_name_of_a_windows_sort_keys` is expected to fail.

## Second reading

Another model added labels at the end and in the middle by turns, with two columns of the enum and with the engine up and down. The groups agreed with Postgres, and only a label in the middle made them refetch. It did not mix releases, or use our client.
