# A filter on an array of a domain missed an item that Postgres rounds

## How it showed

A model's test of permissions at `e2cbe868` saw it once, and it has no script. With a domain over `numeric(5, 0)`, `a && '{1.4}'` finds a row that holds `{1}` in Postgres, and found none in the engine. `"alice "` did the same for a domain over `varchar(5)`.

## Cause

The constant takes the column's type, and a domain applies its length or scale to each item as that is read. The engine resolves domains to their base types, and applies no modifier to a constant, which is right for every other column.

## Fix

The filter gets a 400 if a list beside such an array has an item that the modifier would round or trim. That covers `varchar`, `numeric`, times, timestamps and intervals, in operators, functions and `CASE`.

To round the items instead, the catalog would have to tell an array of a domain from a plain `numeric(5, 0)[]`, whose constants Postgres leaves alone. That would change the description of tables that are already synced.

## Cost

The same lists are refused for a plain array with a modifier, where the item could have matched no row.

## Tests

`a_list_that_an_array_of_a_domain_would_round_or_trim_is_refused` in the protocol tests.

## Second reading

Another model read the change and found no fault, but tried no new case on the real system.
