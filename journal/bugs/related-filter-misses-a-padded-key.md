# A related shape's filter missed a key that had trailing spaces

## How it showed

A model's test of related rows at `e2cbe868` found it. Its script is `related/related-filter-misses-a-padded-key`. A shape hid documents whose `char(6)` code was in a table of embargoes, whose primary key was a `varchar` with trailing spaces. As a relation, the shape sent an embargoed document. By itself it was right.

## Cause

A relation looks a subquery up one value at a time if it selects a primary key. Against a `char(n)`, the key is the text without its padding, so Postgres was asked for the `varchar` that equals the trimmed text, and found none.

## Fix

A subquery is looked up only if its output is compared as the column's own type. Otherwise it keeps its own access paths. The test, `has_own_form`, is the one that already decided whether a scalar subquery is unique. A value that is not valid for the key's type needs no test, since a read drops such keys.

## Cost

Such a subquery is read whole for each user, as it is outside a relation. These queries refetch once at the upgrade, so that no client keeps a row that was sent wrongly.

## Tests

`a_related_shape_ignores_the_padding_of_a_key_that_it_matches_against_a_char` in the protocol tests.

## Second reading

Another model read the change and found no fault, but tried no new case on the real system.
