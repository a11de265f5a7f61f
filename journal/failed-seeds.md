# Four slow seeds and a wrong one

## Related rows caught up too slowly

Seeds 7400291 and 7500254 ended in `NoRecovery` at `7c2a1eab`, and 5009 in `Late` at `0c1800f8`. Each had a client that got a dozen events a second from the history. Seed 151 was reported too, but it passes at all three commits that we tried, with and without `now()`.

The first two also pass on later commits that have no fix, because schedules shift. So each change was carried back to `7c2a1eab`. The table has the simulated seconds that the whole seed took. A change moves the rest of the schedule, so small differences mean nothing.

| | 7400291 | 7500254 |
|---|--:|--:|
| nothing | fails | fails |
| A: the pages of the query's own changes grow (`c79fcb79`) | fails | 66 |
| B: the pages that it gives grow (`2e6506e3`) | fails | 90 |
| A and B | fails | 50 |
| C: it reads eight of its own pages, and then opens | fails | fails |
| A, B and C | 77 | fails |
| D: it opens, and takes up to eight while it has room | 83 | fails |
| **A, B and D** | **89** | **60** |

**The guess was that each page repeats a large transaction.** Growing the pages does mend 7500254, and 5009 passes since B. But 7400291 had room for far more than it gave. Its pages ended with the first page of the query's own changes, which covered one or two transactions, and each opened the query afresh. That was 5,134 reads for openings, against 3,942 for changes. With D it is 1,522.

C (`0383ecaa`) lost because related rows can fill the page after one transaction, and the other seven reads are then thrown away. D has two things to be careful about. It goes no further than the node's frontier at the request, since its earlier steps have seen no later flips. And it stops if a group's history was trimmed while it waited.

**What is left.** Both seeds are still slow, with pages that the simulation shrinks to as little as 32 bytes. A transaction that is larger than a page is still worked out again for each page.

## A store kept rows that a restore had undone

A fresh round of 900 seeds ended in `WrongState` at 7400783. One store gave row 10 in two groups, and one of those versions was from a commit that a restore had undone.

A store's rows can reach its disk before its history does. After a crash it replays the log over them, and it dropped them if a new incarnation showed that their position had been undone. Here Postgres and the log were restored with their memory, and Postgres used the position again and crashed before any leader saw it. So the old incarnation seemed to include that position. The saved history's last commit is checked, but it was from before the snapshot.

The rows' mark on disk now names their last commit too, and they are dropped unless the log repeats it. The field is optional, so either build opens the other's directory. Dropping rows that are ahead after every crash would be simpler, but each crash would then read them all again.

The same commit with only this change passes all 900. With D too, 1,500 seeds pass, and 600 with `now()`.
