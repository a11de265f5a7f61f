# A value that never committed replaced the slot

## How it showed

`source/uncommitted-value-replaces-the-slot`. A large transaction wrote a value that Postgres cannot print, stayed open, and was rolled back. Every client waited for as long as it was open, and then refetched.

## Cause

Open transactions are streamed, so the engine met the error before any commit, and dropped its slot. The new slot waited for that very transaction.

## Fix

The error's context names the callback of `pgoutput` that failed. If that is one for open transactions, the failure is not held against the slot, and the next session has streaming off. Postgres then prints only what commits.
That session ends once the transactions that were open at its start are behind the slot, so that streaming is on again. If the value does commit, the stream fails again, and the slot is replaced as before.

**A value that commits still makes every client refetch,** which breaks what `SECURITY.md` says of a table's writers. Postgres decodes with the publication as it was at the change, so no later command makes it skip that table.
Streaming past the transaction with the publication of catalog events alone would lose its changes to every table. Converting text in the engine would cure the encodings, but not a value of over 512 MiB. Neither has been tried.

## Cost

Two reconnections. Between them, a large transaction is sent whole at its commit, which delays the commits behind it. Each ingester learns this for itself, so a standby that takes over fails once too.

## Tests

`a_value_that_cannot_be_streamed_costs_the_slot_only_if_it_commits` in `crates/postgres/tests/source/slot.rs`. Expected to fail: a test in `one_tables_trouble.rs`.

## Second reading

Only by reading, since no case was run with a crash during a detour: the slot is acknowledged as in any other session, and a detour keeps nothing but options in memory, so a crash or a new leader costs one more failed session, and loses or repeats no change.
