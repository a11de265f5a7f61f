# The demo lost an edited title

A model found this by trying the demo as a new user would, at `e2cbe868`. It has no script.

## How it showed

A title that was edited without Enter looked saved, and was not. A colleague's rename wiped what was being typed.

## Cause

Only Enter saved it, and the field was made anew whenever the title changed.

## Fix

The field keeps a draft, says that this is unsaved, and also saves it when it is left.

## Test

`examples/boards/check/mishaps.ts`: "a title is saved without Enter, and outlasts a colleague's rename while it is typed".
