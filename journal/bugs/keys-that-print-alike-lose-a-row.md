# Two keys that printed alike became one row

## How it showed

A model's test of aggregates at `e2cbe868` found it. Its script is `totals/keys-that-print-alike-lose-a-row`. A table's primary key was a `seg`, with the values 1000001 and 1000003. Shapes had one row, and `count(*)` was 1.

## Cause

Rows are told apart by the text of their keys, and `seg` prints six digits. The engine asked only that a key's text be stable.

## Fix

A table is refused if its key has a `seg`, also inside an array, a domain, a range or a composite. I went through the other types that the engine accepts and that have a B-tree, and found one more: `tsquery` prints `a & (b & c)` and `(a & b) & c` alike, and holds them to be different. It is refused too. Columns of either type outside the key still sync.

No answer could be right instead, since Postgres gives the engine only the text, and clients tell rows apart by it too.

## Cost

Such a table needs another primary key. The SQL schema has a new version.

## Tests

`a_table_whose_keys_can_print_alike_is_refused` in the protocol tests.

## Second reading

Another model read the change and found no fault, but tried no new case on the real system.
