# The demo hid the failures of its API

A model found this by trying the demo as a new user would, at `e2cbe868`. It has no script.

## How it showed

If `/sign-in` failed once, the page stayed blank. While `/write` answered 500, no error was shown.

## Cause

Signing in was tried once, and the error of the writes was only a tooltip.

## Fix

Both are shown on the page, and signing in is tried again each second.

## Test

`examples/boards/check/mishaps.ts`: "a sign-in or a write that fails is shown, and is tried again".
