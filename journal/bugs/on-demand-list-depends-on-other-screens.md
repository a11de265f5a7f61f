# An on-demand list depended on what other screens had loaded

## How it showed

A model's review of saved writes, the TanStack DB adapter and server rendering at `abec9e5b` found it. Its script is `outbox/on-demand-list-depends-on-other-screens`. A model's review of the clients and connectors at `abec9e5b` found more forms, with the script `adapters/on-demand-list-lacks-rows-with-a-json-null`.

A live query's rows changed when an unrelated one opened. It took emoji beside full-width punctuation, `_` in a `like`, arithmetic on a `float4` or a `numeric`, JSON's `null`, a `char(n)`, two columns of different types, or an array of two dimensions.

## Cause

The engine chooses the rows to load as Postgres would, and TanStack DB then filters and orders whatever the collection has as JavaScript does. The adapter sent every expression that it could write, unless it was known to differ.

## Fix

A condition or an order is sent only where the two are known to agree (`tanstack/sql.ts`). Otherwise the rows are loaded without it, and without a limit.

- Two columns are compared only if both are text, both are numbers of one JavaScript type that are integers or `float8`, or they have one type whose parser loses nothing.
- Arithmetic takes only integers and `float8`. Case and `like` take only text, and a pattern must be a constant with no `_`.
- A constant beside a `float4` must be the shortest spelling of one. A bound of text must have no character from U+D800 up.
- JSON is never tested. An item of an array is sent with `array_ndims(…) = 1`.

An order by text is too common to give up. Code points and UTF-16 differ only where two texts first differ by two characters from U+D800 up. Any row between those two has such a character too, so a row without one has the same rows before it in both orders. A window therefore counts up to its last such row, and is doubled if that is too few.

Rejected without being built: loading every row if a window has such a character, which one emoji would set off, and ordering by an expression that imitates UTF-16, which would change the key of every saved window and which guesses could not work out.

## Cost

Those conditions load every row that the rest of the filter allows. A list whose last row has an emoji holds twice its rows, and more if all of them have one. An order by `lower` or `upper`, which was refused, now loads every matching row.

The adapter still cannot tell that a parser gives `null` for some value, or rounds a `numeric` or an `int8` of over 15 digits.

## Test

In `clients/typescript/test/live/collection-forms.ts`: "a condition or an order that Postgres would take otherwise is left to TanStack DB", "a list by text is a window, although rows have emoji", and the random lists.
