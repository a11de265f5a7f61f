# Proving that the source still continues the log

**The problem.** A restored database can keep its system id, timeline and slot, and reuse positions. Readers drop overlap by
position, so they would skip the new history's commits without a sign. Yet `kill -9` must never cost an epoch.

**What is not enough**, each with a test in `crates/ingest/tests/ingest/continuity.rs`:

| check | what gets past it |
|---|---|
| the source's identity, and the slot at or behind the saved log | a restore of the files |
| the source's end is at or past ours | a restored source that has run on since |
| the newest transaction (the anchor) streams again, with the same id and commit time | a restore to just after the anchor, then a commit where a keepalive had promised none |
| all that, against the saved log | a restore that undid only what was broadcast and not saved |
| all that, against what a standby heard too | the same, when only a reader heard it |

So a leader checks them all, and holds back what it reads until they pass. Comparing the ends first is what keeps it from
waiting for an anchor that will never come. For the last row, each batch names the transaction before it. A reader that
remembers another one refuses the batch, and tells the leader to end the epoch. I first left that case out as too rare. But the loss of one
zone takes the primary and the ingest leader at the same instant, with the replica a few milliseconds behind.

**A process that is alone** has no standby, and its readers die with it, so a review found the last two rows open there. Saving before broadcasting would put an fsync in every change's
path. Beginning an epoch whenever both Postgres and the engine have restarted would make every reboot a refetch. Instead the tip is written to a small file before each broadcast, and never
synced. Such a write took 16 µs at the median, 90 µs at p99.9 and 3.6 ms at worst (3,903 of them from a script, beside a file being synced, on ext4 at a load average of 65–100).
After a power cut it is still open, as is a restore of both source and log. Only an anchor in each client's offset could close those.

**An epoch begins at an anchor.** It starts at a transaction that is committed for the purpose, and not at the slot's position.
Then there is no moment without an anchor in which to crash. It is also the fence: a leader that was paused and lost its slot can
never see that transaction arrive, and one that was paused after seeing it loses the compare-and-swap.
The price is that an old slot's backlog is streamed and thrown away before the epoch can begin.

**Evidence.** The seeded test kills, pauses and cuts off three ingesters that cut batches differently, with elections, stale replicas
and up to half of all messages lost. In 1,500 seeds no reader saw a second epoch, or a change other than the model's. It had passed at its
first run, which proves little, so I planted eleven bugs. The tests caught eight. The three that got through (a checkpoint inside a transaction that changes
the catalog, a replica still in the last epoch, and standbys evicting each other during a slow eviction) each have a test now.
