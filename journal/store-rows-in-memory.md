# Small groups in memory, with rationed writes

## The problem

Writing every change to the LSM tree and compacting it took a third of the store's CPU, and reading cold rows from it as much again. The rows can always be filled again.

## What was built

Since `f91211da` a group of under 512 KiB is a compressed base and a list of later changes. The node writes 2,000 rows a second to the tree. Beyond that a group that changes loses its record on disk, and a crash costs a fill.
`d5f6e5c3` cut the base into blocks, so that a reader of a few rows decompresses only theirs. The commits in between were not timed one by one.

On the rough mix at full size, with the log producer and without LTO, the two stores together took 0.78 core on a fast host and 0.98 to 1.01 on a busy one. The tree's compaction is 0.6% of that.
Applying the log is 41%, of which the history is 16, deriving keys 11 and the rows 7. No group was read from the source more than twice in the two runs that we looked at, where three and four reads had been seen before `8a20bb4a`.

The price is memory. The cache had 1.05 GB for 1.68 GB of rows, and a node grew from 1.7 GiB at 30 s to 2.2 at 180 s. The cache stops at 1.5 GiB, but no run was long enough to see the node level off.

| also tried, [on one of a run's two stores](steady-load.md#how-it-was-measured) | cores | memory, MiB | |
|---|---|---|---|
| Blocks, and one thread of its own for applying the log | 0.482 → 0.487 | 2,167 → 2,285 | The thread was dropped. I had guessed that changing threads for each batch cost warm caches. The blocks gain nothing on this mix either. |
| Folding the changes twice as often (`5684d206`), at a fifth of the size | 0.341 → 0.354 | 1,628 → 1,547 | Undone, since cores are scarcer. Folding went from 6 to 11% of the profile. |

## Second reading

A model that wrote none of it found no wrong answer, and one cliff. **A group's first key was only ever lowered.** In a list of what is due next it is the first row that goes, so in the end every ordered read would have opened every group.
A read that opens a group in vain now corrects the key. `a_group_whose_first_row_has_gone_is_opened_for_nothing_only_once` has that case.

These guesses were settled by reading. The store's model test crashes nodes with all sizes of cache and allowance.

| wrong guess | why not |
|---|---|
| After a crash, a group whose changes were only in memory is served from its old rows. | Its record is deleted in the batch of the first change that is not written. |
| A reader finds a group uncached, and it is cached and changed before the disk is read. | The disk then has a state that is no older than the read, and the history undoes the rest. |
| The same, but the group was evicted with unwritten changes. | Both kinds of read check the group's space afterwards. |
| A fold forgets a deletion that the disk has not had. | It is kept from `unwritten_from` on, which is zero during a fill. |
| A replayed log appends changes from before a group's fill. | They are in order, and no read is answered from before the fill. |
| Clearing a shard's hints makes the log pass over a resident group. | Both happen under the writer's lock. |
| An old directory no longer opens. | Only structures in memory changed. |
