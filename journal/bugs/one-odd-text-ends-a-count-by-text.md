# One odd text ended a count by text

## How it showed

A model found it in the second reading of [the order of groups](groups-ignore-the-collation.md). Its script is `answers/one-odd-text-ends-a-count-by-text`. One row with over 2 KiB of symbols or marks gave a 400 to every client of an aggregate that grouped by its column. Before groups had a collation, it was counted.

## Cause

Such a text is too costly to order, and a group's sort key was made from all of it.

## Fix

That group is placed by its first 2 KiB. Its value and totals are exact.

## Cost

Two such groups that begin alike for 2 KiB can come in either order. SQL promises no order for groups.

## Tests

`groups_are_ordered_by_their_collation_where_the_node_has_it` in the end-to-end tests expected the 400. It now compares all the groups, and their order, with Postgres's.
