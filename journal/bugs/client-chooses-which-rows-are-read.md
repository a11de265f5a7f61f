# A user could make the engine read other users' rows

## How it showed

A 429 told a user whether somebody else's primary key exists (`access/subset-reads-other-users-rows-by-key`), or how many rows have a label (`query/client-chooses-rows-despite-an-array-claim`).

## Cause

A subset was allowed to find rows by primary key even in a shape that is found by a claim. And the planner knew who chose a constant only in a list of equal keys. It took every derived key, such as that of `$1 = ANY (readers)`, for the client's choice.

## Fix

A subset of such a shape is always looked for in the shape's own rows. The planner now knows who chose every constant, and a lookup has the origin of the conditions that it comes from.

## Cost

The first subset by primary key of a large shape with claims loads that whole shape from Postgres, once. Some named shapes have other access paths than before, to which their clients move.

## Tests

`a_derived_key_from_a_claim_is_taken_before_one_that_the_client_chose` in `sv-query`, and `a_subset_cannot_make_the_source_read_another_users_row_by_its_primary_key` among the attacks.

## Second reading

I asked for single rows of two shapes with claims that have 500,000 rows each, one of them in 40,000 groups, under a budget of 100 KB. None was refused. The first took 2 s and 3 s, and later ones under 0.2 s.
Both scripts pass. A shape that scans its table still lets a subset choose its rows, as `SECURITY.md` says.
