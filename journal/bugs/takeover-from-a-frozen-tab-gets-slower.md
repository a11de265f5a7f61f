# Each takeover from a frozen tab was slower than the last

A model's review of the offline writes at `e2cbe868` found this. Its script is `writes/takeover-from-a-frozen-tab-gets-slower`.

## How it showed

Two tabs were frozen in turn. Five takeovers took about 1, 1, 2, 4 and 8 s, where 1.5 s is promised.

## Cause

Each leader that was deposed and woke up again doubled the time that the next was given. That keeps tabs from deposing each other for ever if taking over is itself a long task.

## Fix

The longer time is given only until a leader has answered for a second. One that falls silent after that has frozen.

## Cost and limits

Tabs that each keep running tasks of over a second now swap more often, and each swap costs a resume. A tab that freezes within a second of taking over is still given longer.

## Tests

In `clients/typescript/test/tabs.test.ts`: "each takeover from a frozen tab is as quick as the first", and for what must not change, "tabs that are busy for seconds whenever they begin to lead are given that long". "Tabs that are offline do not keep deposing each other" looked for the lock under a former name, and so checked nothing. It does now.
