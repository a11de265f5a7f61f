# A subset's parameter was rounded if it was a JSON number

## How it showed

The independent check of `6299762` found it, with its script `subset-rounds-a-json-number`. `id = $1` with `{"1": 123456789012345678901}` gave a 200, and not that row of a `numeric` column.

## Cause

The body was parsed into `serde_json::Value`, which keeps a number that is not a 64-bit integer as a double.

## Fix

The parameters are parsed from their text, and a number is passed on as it was written. It costs nothing.

## Tests

`a_number_keeps_every_digit`, in `subset_request.rs`.

## Second reading

The script passes, and reading found no fault. A URL's parameters take the same path, deep nesting is still refused by the parser's limit, and a null, a list or an object as a value is still a 400.
