# Many shapes that scan fell behind in silence (partly fixed)

## How it showed

2,000 scans fell 98 s behind a load of 10 s, while health said 200 (`late/many-scans-fall-behind`).

## Cause

Each is tested against every change, on the engine's one thread, and none was refused or cut loose. The script asks for 20 million tests a second.

## Fix

`serve/src/scan_limit.rs` counts the engine's turns. If scans have had most of them for 15 ticks, in which the engine was never idle, it looks for scans that are that far behind. If a table has over 64, it ends three quarters of them, and does so again every 3 ticks
while over 8 are late. The number that remain is the table's limit, and further scans get a 503 that says why. The limit doubles after each second with time to spare.

A first attempt always kept 64, and planned each refused request. On a busy machine the retries left too little time for those 64, which were 16 s late.

## What remains

In one run, with a load average of 84 on 32 cores, the first clients were refused after about 2 s, and the 25 that were never refused were at most 3.0 s late.
Those who come back must still each be tested against all that they missed. Only 100 of the 2,000 were current 30 s after the load had ended, so the script still fails. Ordering a refetch would be quicker for a small table, but not for a large one, and we did not try it.

## Cost

One very large transaction can also get a table's scans refused for some seconds. While a table has a limit, it applies to its cheap scans too.

## Tests

`scans_that_cannot_be_served_in_time_are_refused_until_there_is_time_for_them` and `scans_that_wait_for_the_store_are_not_refused`, in `crates/serve/tests/serve/overload.rs`.
Expected to fail: [`late/many-scans-fall-behind`](../../tests/known-issues/late/many-scans-fall-behind.mjs).

## Second reading

We looked for false refusals on a machine with a load average of about 90 on 32 cores. `deep` and the four short rounds of faults passed on five shared cores, and the end-to-end tests `random` and `filters` passed on one.
From reading only: a refusal ends only its own shape in a channel. And one busy tick starts the count of calm ones again, so on a node that scans keep half busy, a limit can take minutes to double.
