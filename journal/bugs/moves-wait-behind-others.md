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
