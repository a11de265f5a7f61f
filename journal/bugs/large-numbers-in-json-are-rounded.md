# Large numbers in JSON are rounded

## How it showed

The default parser reads 9007199254740993 in a `jsonb` as 9007199254740992, which was known. A model that read the code of guesses found that both ways around it failed there: a guess threw on a bigint from the app's own parser, and with `raw` it quoted the JSON a second time.

## Cause

Rows are read with `JSON.parse`, and guesses were written with `JSON.stringify`.

## Fix

A guess writes a bigint with all its digits, and with `raw` takes a string for the column's text.

The default parser gives a bigint for a whole number that a `number` would print with other digits. Whatever JavaScript wrote comes back as it was. The claims of a token are read by the same code.

## Cost and limits

`JSON.stringify` throws on such a row, as it does on one with an `int8`. A field of long ids has bigints, and a number wherever that prints the same. `parsers: { jsonb: JSON.parse }` gives the former behaviour.

## Tests

In `clients/typescript/test/parsing.test.ts`: "a guess keeps JSON exact, if it is raw or its parser gives bigints" and "a large number in JSON keeps its digits, and all else is as JavaScript reads it".

## Second reading

Stores, tabs, hydration and PGlite hold Postgres's text, and never see the bigint. Guesses and a live query of TanStack DB 0.15.2 take it, and 200,000 random large numbers that JavaScript wrote came back the same.

A program for `e2cbe868` notices only where its digits were wrong: `JSON.stringify` and mixed arithmetic throw. If it passes such JSON to a write, the API gets that number as a string, like any bigint, where it got a rounded number. JSON full of long fractions took 7 times as long to parse, in one run.

## Long fractions

A fraction with more digits than a `number` holds was at first still rounded, since JavaScript has no such value, and each stand-in has a fault:

- A string makes `+` join texts, cannot be told from a JSON string, and is written back with quotes. Postgres prints a `numeric` quotient with 16 digits or more, so ordinary averages would become strings.
- A `Number` object that carries its digits fails `===` and `typeof`, and is still rounded by arithmetic and `JSON.stringify`.
- `JSON.rawJSON` is not in Node 20, and allows no arithmetic.

To refuse the row would break programs for which the nearest `number` is right.

The `Number` object was chosen in the end, as `LongFraction` in `json.ts`, and only where a `number` would print other digits. It is the only one under which arithmetic gives what it gave before, and no digit is lost. It is iterable, since React throws on any other object as a child, and its digits are an own property, which a deep comparison sees. Guesses and the body of a write have those digits. The claims of a token stay numbers, since an `exp` can have a long fraction.

The tests in `parsing.test.ts` are "a long fraction in JSON keeps its digits, and any other is a plain number" and the one after it.
