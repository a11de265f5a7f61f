# The check against policies passed shapes that differ

A model's review of the permissions at `e2cbe868` found it. Its script is `permissions/check-against-rls-passes-shapes-that-differ`.

## How it showed

It passed a shape whose `queryable_columns` had a column that the role may not read, one whose `limit` kept rows back, and one with too few columns.

## Cause

It compared only the keys that each filter admits, and tested privileges only on `columns`. It also planned each shape for one user only, and ran the policies in UTC.

## Fix

Each shape is planned for each user, and one that would be refused gives them nothing. Privileges are tested on both lists of columns. Every column that the user may read must be given for every row that they may read, by some shape and within its limit. The policies run in the role's zone, on a new connection for each user.

## Cost

A file that leaves out readable columns or rows on purpose now fails this check. A table that has policies and no shape is only listed, since most files sync some tables and not all.

## Test

`the_check_against_policies_notices_columns_limits_refusals_and_zones`, in [`imported.rs`](../../crates/sharedview/tests/protocol/shape_tools/imported.rs), fails on the program of `e2cbe868`.
