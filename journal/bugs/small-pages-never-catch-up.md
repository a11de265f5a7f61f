# Deep plans with small pages never caught up

## How it showed

Seed 1 of the end-to-end test `deep`, which has pages of 200 bytes, sometimes ended with `NoRecovery` on a busy machine. With three copies of it on each core, 10 of 12 did.

## Cause

Every page of a catch-up walks all the views that its clients reach, lists the groups that their values name, and finds the moves of its transactions. None of that depends on the size of the page.
A page of 200 bytes then kept about ten rows. So a backlog cost its rows times the size of the subqueries: the failing runs had asked for 30,000 pages, and were not done.

## Fix

A page of catch-up has at least 64 bytes of room for each value in the views that it walks, up to 1 MiB. What it delivers is then in proportion to what it costs to begin.

With three copies on each core, none of 30 runs then ended with `NoRecovery`. But most were `Late`, as some had been before: live delivery itself was short of CPU, and its slowest change took 15 to 23 s.
Counters showed that it decided each row nearly three times, since the changed views are divided among several reads, and those find the same rows. Under three subqueries or more, a subscription now decides a moved row once.

After that 9 of 12 passed with three copies on each core, the slowest change taking 13.5 to 16.4 s of the 15 s allowed. With two copies it took 9 s. Seeds 2 to 10 passed with one core each. The slowest of them took 14 s, with a buffer of 2 KiB.
All these were debug builds, on a machine with a load of 70 to 130 on 32 cores.

## Cost

If `--page-bytes` is under its default, a page of missed changes can be larger than that under a large subquery. The default is not affected. Under a deep plan, each moved row costs a lookup in a set.

## Tests

`backlogs.rs` in the engine's tests counts the groups that are read for each event. It was 28 under 50 projects and 202 under 400. A test in `cost.rs` counts the turns for rows that eight reads find.

## Second reading

The larger pages and the set of decided rows were read for a row that is skipped wrongly. Rows count as the same only with the same place and both sides equal.
Nothing broke in 800 new seeds of the simulation, or in 1,500 of each `random` test. The starved runs of `deep` were not repeated.

## Three tests that failed on a starved machine

One run of `make test`, on 12 cores at a load of 100 to 150, failed `deep`, the test of TanStack DB and an upgrade. None was a stall. All three passed in two runs of all the end-to-end tests on six cores.

- **TanStack DB.** Eight copies and 30 busy loops on six cores failed seven times, as that run did. The clients' process had an eighth of a core, and no idle time. A first sync has about 50 pages, and each then took over a second, although the nodes answered in a fraction of that.
- **The upgrade.** Five copies with 30 busy loops passed. Six with 80 all failed, and one as that run did. In the three that were traced, a client was resuming, and every one of its 170 to 340 requests was answered. The earlier builds are not optimised, and its pages have 2,000 bytes.
- **Seed 7721 of `deep`** has a buffer of 2 KiB. It ends in under a minute on two cores, with no wrong state, but its slowest change takes 30 s. It does the same at `3c7e024`.

A request without `live` gets one page of missed changes. So with pages as small as these, a client whose round trips take a second gains little on the log.
Gathering several pages, as a long poll does, was not tried, since it would change when a client is told that it is too far behind.

## A client that stays behind

`promises/check.mjs nodes+tight 1030116`, on three cores, had 14 clients behind 60 s after a store's disk was emptied. A second run, with more logging, had the same 14.
It showed that one query was behind by up to 26 s, and that the others only shared a channel with it. That query gets about a thousand changed or moved rows every few seconds, and the run has pages of 2 KiB.
Each page had about ten rows, and took several reads of busy store nodes. So the query hardly gained on the log, although it never stood still.

Now a feed counts the pages that have left it behind, and each is twice as large as the last, up to 64 KiB. Pages of moved rows and of views already grew like that. The count ends when the client is up to date, or its response ends.
The cost is that a page of missed changes can have 64 KiB if `--page-bytes` is less. The default is not affected.

`small_pages_grow_while_a_client_stays_behind`, in the serve crate's `outages.rs`, counts the reads for 2,000 rows with pages of 100 bytes. They were 160, and must be under 20.
With the fix, a debug build passed that seed. Its slowest change during that fault took 1.7 s, where a release build's had taken 27 s.

### Second reading of the growing pages

The simulation passed seeds 0 to 9,999, and 3,000 from 30,000,000. It compares each transaction's messages among nodes and page sizes. The new test fails without the fix.

- **Fewer tiny pages are tested.** In 400 seeds, 1,422 pages ended inside a transaction, and 2,444 with the growth switched off. The same must be so of `deep`, which was not counted. A response's first page is as small as before, unless its cohort has an older one. The engine's `random` test asks only for first pages.
- **Eleven of twelve planted bugs** in pages, channels and windows were caught by seed 72. `cohort-repeats-events` was not caught in 200 s. It needs two clients of one subscription in a cohort, with events between their offsets. No cohort in those 400 seeds had that, with the growth or without it.
  So a run now ends by reading each stream from two offsets at once. The 400 seeds then have 996 such pages, and 1,960 that end inside a transaction. Seed 0 catches that bug, and seeds 0 to 6,999 pass without it.
- **Only read:** memory. At most 128 cohorts of a priority read at once, and a large subquery could already give each a page of 1 MiB.
  A feed that was up to date can keep its old count, if it reads a part of its tail before it falls behind again. Its first page then has 64 KiB at most.

## A tiny buffer (open)

Runs like that of seed 7721 (`SV_SEEDS=7721..7722`) are still late. A buffer of 2 KiB cannot hold a commit that changes several levels, so its subscriptions fall behind, and those that come back apart share no reads.
`known_issue_a_tiny_buffer_multiplies_the_reads_of_a_deep_plan`, in `backlogs.rs`, is expected to fail: twenty users need 460 reads of the store, and 102 with a buffer of 128 MiB. We have not traced how much of the seed's delay that explains.
