# A label at the end of an enum makes its groups refetch (open)

A model's review of the core at `37179653` noted this. No row is wrong.

## Cause

Since [an earlier fix](new-enum-label-breaks-a-minimum.md), the handle of an aggregate that sends an enum's ranks has a hash of all its labels. A label at the end moves no rank, but changes that hash.

## What we weighed

The labels alone do not say where the last one was added. The catalog would have to record where ranks last moved. A leader of the last release would not record that, so during a rolling upgrade the wrong minimum could come back. We tried no fix.

## Tests

`known_issue_a_label_at_the_end_of_an_enum_costs_its_groups_no_refetch`, in the protocol tests, is expected to fail.
