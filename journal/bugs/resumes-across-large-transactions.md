# A resume across large transactions is late

## How it showed

Thirty clients behind an `EXISTS` guard took 18 s to resume across an insert and a delete of 300,000 rows that match nobody (`late/resumes-across-large-transactions`).

## Cause

Each flip of the guard reads the whole table at an old position, and the store sorted all the later changes on disk again for each of those positions. Each cohort also reads all 600,000 changes.

## Fix

**It is only partly fixed.** One undo on disk [now serves every later position](resumed-windows-lose-ground.md). On four cores the guards then took 4.1 s, and the scans 2.9 s, where 2 s is promised.
A profile of the resumes is flat: no function has over 8% of the samples, and the time goes on reading, merging and testing each of the 600,000 changes once. Only a store that could filter them, or a refetch in place of the resume, would be
much quicker. Neither has been tried.

## Cost

None beyond that fix's.

## Tests

`old_positions.rs` in the store's tests.

## Second reading

Only [the shared undo](resumed-windows-lose-ground.md) was examined, and it held. The times were not measured again, and the rest of the bug is still open.
