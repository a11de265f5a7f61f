# `lower` of a final sigma differed from Postgres's

## How it showed

In an ICU collation, `lower(word) = 'ασʕ'` and `word ILIKE '%ς'` gave other rows than Postgres (`query/lower-of-a-final-sigma-differs`).

It was also suspected that an ICU locale spelt `TR` or `tur` escapes the refusal of Turkish. It did, as did `lit`, `ell` and `hye`, and libc's `Turkish_Turkey.UTF-8`.

## Cause

`Σ` becomes `ς` at the end of a word. What counts as part of a word depends on the version of Unicode, and the engine used its own.
Postgres's `pg_unicode_fast` also differs from ICU if only ignorable characters come before the sigma, as in `'Σ`.

`Casing::of` compared the language's name exactly.

## Fix

The engine lowers a `Σ` only if the characters that decide it are ones on which every Unicode since version 10 agrees. Otherwise the row fails the filter, as a letter whose case is recent already did.
A constant that could be the lower case of such a text is not used as a lookup key. No other mapping depends on a letter's neighbours, except in the languages that are refused.

`Casing::of` ignores the case of the language, and knows its other names.

## Cost

A few more rare texts give a 400.

## Tests

`casing.rs` in `sv-query` puts each of the first 131,071 characters around a sigma, and compares with Postgres.

## Second reading

I checked by reading that a row which fails `lower` cannot have a constant that is used as a key for its result. The script passes. Nothing was changed.
