# Each stalled resume kept a whole page of catch-up

## How it showed

`late/slow-readers-pin-catch-up-pages`. Each client that resumed and read nothing held 5 MiB, and nothing bounded the sum.

## Cause

Pages of first syncs share `--first-sync-bytes`. Pages of missed changes had no such bound.

## Fix

Whole pages may take four times `--buffer-bytes` in all. Beyond that a client is given the first 512 KiB of its page, and asks for the rest when it has read that. The bound is in the feed, so it covers long polls, events and channels.
Making clients wait for memory instead would have let a few stalled ones stop every resume.

## Cost

While the bound is reached, a large resume reads the store about ten times as often. Each connection can still hold its 512 KiB.

## Tests

`resumes::clients_that_keep_their_pages_of_catch_up_hold_a_bounded_sum`, in `sv-serve`.

## Second reading

With every page cut to two events, 100 seeds of the simulation broke no promise, and the tests of `sv-serve` passed, but for the one that counts a whole page. The simulation passes as it stands too.
A window's events are in the order of the stream, and a page that begins inside a transaction skips those that the client has. Nothing broke.
