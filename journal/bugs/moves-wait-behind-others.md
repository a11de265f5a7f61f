# A live move waited in the store behind first syncs and sorts

## How it showed

A move of one row arrived only with the first page of another user's large first sync (`store/move-waits-for-anothers-first-sync`). A window's move waited for a wave of new windows, or for one user's subsets, to be sorted
(`store/move-queues-behind-first-syncs-sorts`, `late/sorts-for-subsets-hold-up-windows`).

## Cause

A reader joined any fill that had started and had its group, however much else that fill had to read. And every read that scanned over 4 MB lost its priority, and queued for the same four turns.

## Fix

- A reader waits 250 ms for a less urgent fill. It then asks for its own groups at its own priority too, and goes on when either fill ends. Readers of one priority share that second fill.
- A move does the same if it joined another move's fill that was already under way, has eight times its groups, and has taken over 4 MB. The readers of one storm want the same groups, so they still share one fill.
- Long reads keep their priority. Moves, resumes and first syncs each have four turns for them.

Moves of one arrangement that ask at the same moment, or while all the turns for fills are taken, still share a fill. Four long reads of other moves can take all of a move's turns. In a cluster, a move waits up to 1 s more if it is the other copy that is filling the group.

## Cost

A group can be read from Postgres again if its fill takes over 250 ms: once for each more urgent priority, and once for a move that is much smaller. Up to 16 long reads run at once, where it was 6.

## Tests

`a_reader_does_not_wait_long_for_a_less_urgent_fill_that_has_its_group` and the test after it in `bystanders.rs`, and `long_reads.rs`, both in `crates/store/tests/store`.

## Second reading

It broke for whole tables. Their fill is a scan whoever asks, so it always seemed less urgent than its reader, even the one that had begun it. Each reader then began another scan after 250 ms, up to four at once, and the slower Postgres was the more it was asked.
A reader now asks again only if that would give it a more urgent fill. The test is `a_whole_table_is_read_once_however_many_come_to_wait_for_it`.

Two fills of one group that land in either order were only read. Each has its own space, has the history written over it, and checks the table's version under the writer's lock, and the later one is discarded if the group is resident. No way to a wrong row was found.

A third reader read the mend for whole tables, and found nothing. A fill's groups are of one arrangement, so its first group stands for all.

## A large team was read twice

In [the rough mix](rough-mix.md), no client became current for 10 s soon after the start. Postgres's log showed why: it was asked for the same 27,914 projects twice, 0.6 s apart, and for the team's other 22,102 once. Those reads took all three connections for first syncs.
The code has one way to that second read. A window that goes live reads as a resume does, so after 250 ms it asked again for all that another window's first sync was reading. That can only end later than the first read.

A reader that is not a move now goes on waiting if the fill has over 1,000 groups and it wants over seven eighths of them. It may thus wait for a few groups that it does not need. A move still asks again, since it has connections of its own.
The test is `a_resume_shares_the_fill_of_a_large_team_unless_it_wants_only_a_part`.

A second reader found nothing in that. A resume joins a less urgent fill only if it has started, so it never waits in the queue of first syncs. The store's model and the simulation passed with every fill counted as wide,
and with [ordered reads](rough-mix.md) scanning nearly every group of which they want a row.

## A move read it again too

The rough mix failed Kestrel's `source` gate in two runs of three, with three reads of a group. We took that for one unlucky group. But even a run that passed had 50,202 second reads, and one from the log producer had 175,742 repeats, with five reads of a group.

A trace of the fills showed the large team's 50,000 projects being read for a resume, and 1.2 s later all of them again for a move. The first reads took 5.3 and 6.1 s, for 810 MB. The move's ended 1.1 and 1.2 s after them, so its own connections had gained it nothing.

A move that wants over seven eighths of a wide fill now shares it, as long as its rows are coming. It asks again if the fill has had none yet, since that may be queueing at the source, or none for 2 s. It may thus wait for the eighth that it does not need.

| `make bench-rough`'s clients, seed 801, with the log producer | reads of the team | until the first read ended, on each store |
|---|--:|--:|
| before, one run | 2 | 5.3, 6.1 s |
| after, two runs | 1, 1 | 5.0, 6.0 s; 5.2, 6.0 s |

These runs were on a busy machine, without LTO, and were stopped once every client was current. **We never traced a third read, and have not run the gate at full size since.** The code still allows one: a first sync, a resume and a move can each overtake the last for a few groups, and a move waits for the other copy's claim for only 1 s and 100 µs a group.

Two other ways were not built. To share whenever a move wants 1,000 groups, as a resume does, could make it wait for 64 times its own. Never to ask again would leave it behind a hung backend for a minute.
