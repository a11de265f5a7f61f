# What a resume costs, and what else one process spends

## The problem

[At `7badca7b`](time-at-7badca7b.md#the-support-desk-beside-the-release) a resume after 3 s took 1.4 times the CPU of the release `4bf6f264` in a small tenant, and 2.7 times in a large one. The aim is that it takes no more. [An earlier entry](cost-of-an-opening.md#the-desks-resume-is-not-dearer-in-all) had found why: the release's subscriptions go on while their clients are away, and a lens did all that work at the resume.

**A resume now costs about what the release's does. The work was moved, and not removed.** A small tenant's first screen, further query and grant still miss their aims, and so does a delivery.

## How it was measured

The machine was a 32-core EPYC VM with a load average of 85 to 150. The builds had frame pointers and no link-time optimisation, except the release. Three builds ran side by side, and runs of one build differ by up to 30%, so compare only within a run. No answer was wrong.

The first table is two runs of `sweep --scenario tenants --quick`, whose largest tenant has 50,000 rows. *Before* is `18539c38`.

| µs of CPU for each | release | before | after | share of the release's | aim |
|---|--:|--:|--:|--:|--:|
| a resume: small | 1,109; 864 | 1,451; 1,321 | 1,106; 799 | 1.00; 0.92 | 1 |
| large | 1,409; 1,067 | 2,654; 2,513 | 1,513; 1,045 | 1.07; 0.98 | 1 |
| many inboxes | 1,432; 1,223 | 2,571; 2,011 | 1,801; 836 | 1.26; 0.68 | 1 |
| the 3 s away, with the commits | 4,160; 5,360 | 2,874; 3,254 | 3,189; 3,293 | 0.77; 0.61 | |
| a first screen: small | 17,689; 15,922 | 9,271; 8,079 | 8,223; 7,509 | **0.46; 0.47** | 0.25 |
| a further query: small | 1,956; 2,153 | 722; 778 | 741; 734 | **0.38; 0.34** | 0.25 |
| a grant to all: small | 3,793; 2,590 | 1,838; 1,678 | 1,722; 2,719 | **0.45; 1.05** | 0.25 |
| a delivery | 320; 351 | 262; 264 | 236; 241 | **0.74; 0.69** | 0.5 |

The grant is one commit to six agents, which is too little work to time on this machine. The sweep begins the resumes once the engine is idle, so up to 200 ms of an absence's work may be in neither row.

The second is another support desk, with another schema, through the TypeScript client. It has 154 agents in 20 organizations, six queries on each screen and 200 commits a second. Its script was written after the change to absences, and is not in the repository. Each figure is the median of three runs, or of the nine resumes in them.

| µs of CPU for each | release | before | after |
|---|--:|--:|--:|
| a resume after 4 s | 1,429 | 3,117 | 1,623 |
| those 4 s, with the commits | 9,870 | 6,948 | 7,532 |
| a resume once every subscription has ended, in one run | 15,390 | | 6,688 |
| a first screen | 26,119 | 23,209 | 21,343 |
| a further query | 4,069 | 1,450 | 1,818 |
| a commit, with its deliveries | 1,880 | 1,650 | 1,570 |
| a grant | 12,468 | 1,039 | 1,558 |

The run in which every subscription had ended used `--linger 1s` and 79 s away, and a build without the last three of the smaller changes in bold.

The further queries and the grants were dearer afterwards. The further queries were dear in just the runs whose first screens were cheap, so the store's reading ahead probably fell into the later phase. That was not checked. A grant there takes 15 to 25 ticks of the clock that was read.

## An idle node follows its absent clients

The lenses were 22% of a small tenant's resume and 45% of a large one's. Half of that was related rows, in a flat profile.

| option | verdict |
|---|---|
| Make a step with related rows cheaper | Reading a small group without the cache's pages would have saved a fifth of the lenses' time, by the profile. Even lenses that cost half would leave a large tenant at twice the release's. Not built. |
| Send the net difference | Transactions are never merged. |
| Equal lenses share a step | A related shape's values are usually the user's own, so few are equal. Not built. |
| Follow every lingering lens for its whole minute, as the release did | In Kestrel 800 clients leave each second, which would add a third to the lenses of nodes that are short of CPU. Not built. |
| **Follow it for 20 s, while the node's workers use under half a core in all** | Chosen. |

So a small deployment uses time that it has spare, and its clients come back to a finished list of events, with no read of Postgres. The work is wasted on a client that stays away. A busy node does what it did before, so **Kestrel's reconnections gain nothing from this.** The two bounds were chosen by that estimate, and no others were tried.

- [A task](../crates/serve/src/absences.rs) takes each such lens through its scope's tail five times a second. It stops at a large move, at a failure, and at 1,024 events. The client then works out the rest, as before.
- The events are kept in [a stretch](../crates/serve/src/narrowed/left.rs), from any position of which a client can go on. Users with the same values share one. Only the first of them gets the lens's memory.
- Giving the memory to the last of them looked fairer. But the count of those who are away never falls to zero if one stays away, and a client that polls the same query would then read its window again at each poll.
- A feed stays at its client's position until its first chunk is whole. If it had jumped at once, a fork or a cancelled wait would have skipped the events. A second reader found that a feed which leaps over a lapse kept them too long, which was harmless.

## Smaller changes

Each share is from a profile before the change. None was timed alone, since each is smaller than the noise.

| change | share |
|---|---|
| **The password is salted once** (`ac4b8c5b`). Each new token has the primary confirmed on a new connection, and `postgres_protocol` has no way to keep SCRAM's salted password. **It was reverted,** because it took a SCRAM exchange of our own, and authentication belongs in a library. Keeping the confirming connection open was not tried. | 11% of a first screen |
| **A lens lingers after a first sync over HTTP.** The client's channel planned each query again, and read its window and its related keys again. | 3% of a first screen through the client |
| **A screen's queries share the listing of their scope's groups.** | 15% of a grant over many inboxes, and 5% of a late node in Kestrel |
| **A quiet store gathers batches for 48 ms,** unless a read waits. It applied nearly every commit by itself. | 10% of a delivery |
| A lens hashes its related groups only when they have changed, a statement's future no longer contains a connection's, and a query's paths are checked once for each catalog. | 2 to 3% each |

## What did not help

A commit at 200 to 300 a second costs one process 1.5 ms. Over half of that is outside the worker, and is paid for each batch: the log's `fdatasync` with its thread (10 to 12%), sleeping and waking threads (10%), the leader (7%), the stream and the call that raises the broadcast limit (7%), and the store. The release pays the same, so **no change to lenses can halve a delivery at this rate.**

| tried | a delivery in the sweep | a commit in the second desk | verdict |
|---|--:|--:|---|
| `--threads 1` in place of 4 | 204 → 202 | 1,430 → 1,480 | The guess was that waking sibling threads was a tenth. It gained nothing. |
| Batches at least 8 ms apart from 200 commits a second | 219 → 186 | 1,430 → 1,340 | The median wait went from 9 to 16 ms, and the aim is still missed. |
| Huge pages in a single process | 219 → 192 | 1,430 → 1,370 | Most phases were up to a sixth cheaper, in one run of each. [A small process grows by up to 70%](with-postgres.md), so it was left off. |

The last two were three lines each, behind a variable, and were not committed. Saving the log less often would widen what a power cut can hide, and was not tried.

The client still asks for its first screen over HTTP. Opening the socket first costs a round trip, or seconds where WebSockets are blocked. About 45% of a first screen in the second desk is the store and the ingester, which read related rows from Postgres for the first time.

## Searches, labels and moving projects

- **A rare term among 75,000 rows** of the demo's schema took 8.5 ms of the engine's CPU and 14 ms of waiting, on average over 20 terms. Postgres's median was 33 ms, with no parallel workers. The first search, which reads the rows from Postgres, took 330 ms of CPU.
- **Joining a team with a label filter** still takes 1.3 s of CPU for 250,000 tasks, and 5 s if they must first be read. Two thirds is the count, for which the engine makes a candidate of every task. Opening the same board takes 160 ms, but a count whose user is charged for bytes [may not refetch](../docs/known-issues.md).
- **400 filtered windows while projects change teams** took 5.6 s of CPU, against 6.2 before and 6.7 in the release, in one run of each. A window now fetches sixteen candidates together while it passes over them. Half of the time is still in deciding each window's candidates by themselves. The machine was too busy to say whether they are within 2 s.
