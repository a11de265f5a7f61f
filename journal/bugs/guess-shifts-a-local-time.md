# A guess shifted a local time

A model's review of the clients and connectors at `ccd6d130` suspected this. It has no script.

## How it showed

With a parser that reads a `date` or a `timestamp` in the device's zone, a guessed one was off by that zone's offset. A decimal from a parser got quotes, and a time that a guess only passed on lost its microseconds.

## Cause

A guess printed every `Date` in UTC, and any other object as JSON.

## Fix

It asks the app's parser which zone it reads. An object whose JSON is a string is printed as that string. A value that is given back as it was read keeps its text.

## Limits

A parser of a fixed third zone still shifts a changed time. A changed object with no `toJSON` is still printed as JSON.

## Tests

In `clients/typescript/test/parsing.test.ts`: "a guess writes a time in the zone in which the app's parser reads it" and "a guess writes a parser's object as its text, and loses no digit of a value that it gives back".
