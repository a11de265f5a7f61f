# The demo erased what was typed straight after Enter

A run of CI found this at `8caacefa`. It has no script.

## How it showed

A check entered a blank task and then "Feed the Zebra", and waited in vain for the card. That happened once in 53 runs of that check alone. A record of the page's events showed why: the second title was typed at 1,506 ms, the form was reset at 1,508, and Enter met an empty field at 1,509. No write was made, so neither the client nor the engine took part.

## Cause

The field was in a form with an `action`. React empties such a form when it commits the action's transition, which is some time after the submission. On a busy machine the next text is in the field by then.

## Fix

The form has an `onSubmit`, which empties it at once. The tutorial's field had the same fault, and has the same fix.

## Test

`examples/boards/check/mishaps.ts`: "what is typed straight after Enter stays in the field". It submits and types in one task of the browser, so it does not depend on timing.
