# A seek by a primary key that is ordered by its bytes lost rows

## How it showed

Windows and subsets lacked rows when they filtered on a primary key that is an array, or a `char(n)` whose collation the node lacks (`query/seek-by-unordered-primary-key-loses-rows`).

## Cause

The engine breaks ties in such a key by the bytes of its text. It then sought the filter's constant in that order, where `ab` is not `ab  `, and `{10}` comes before `{2}`.

## Fix

A filter bounds a column of an order only if `SortType::compares_as` says that the order is that of the column's type. Otherwise the read covers all the rows that the earlier columns allow, and the filter is tested on each.
This holds for every type, so none has to be listed.

## Cost

Such a read is longer. The clients of a window that filters on such a key refetch when they move between an earlier build and this one.

## Tests

`seeks.rs` in `sv-query`, which also tries jsonb, intervals, numerics, floats and arrays of numerics.

## Second reading

I read the other ways into a seek: a list's stretches, a constant that is put in front of an order, and the groups that a subset skips. None lost a row, and the script passes. Nothing was changed.
