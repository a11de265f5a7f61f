# Recovering from an outage: keep the clients, and leave only shared work

At the fleet's full load, [three seconds without NATS](fleet.md#what-did-not-recover) left a third of the clients behind two minutes later.
No answer was wrong. The work of recovering made more work.

## How it was measured

A quarter of the fleet on 11 virtual machines: 356,400 clients, 100,000 subscriptions and 25,000 commits/s. Five machines of 8 cores each had a
relay, 6 serve nodes and their clients, so **the clients' network was left out**. Two stores had 4 cores each, which is the fleet's 3.75 serve nodes
to a store core. The three NATS servers were capped at 500 Mbit/s each, for their share. Each figure is from one run, with the metrics read every 2 s.

A smaller Kestrel hides one cause: `--concerned 0.25` also quarters the flips of the big views, 75 a second, which every node of the fleet sees.
These runs had a producer changed to keep that rate.

| all of them lose power | before (`359659d`) | causes 1 to 3 (`ab7968d`) | and 4 (`c126b7d`) | all (`eb23198`, `1b13d38`) |
|---|---|---|---|---|
| stores, for 3 s | about 7 s | | | **3 s** |
| stores, for 12 s | | 11 s | about 10 s | |
| stores, for 35 s | | 90,763 behind after 135 s | 29,210 behind after 83 s | **about 42 s** |
| NATS, for 3 s | 85,257 behind after 65 s | 6 s | | **9 s** |
| NATS, for 15 s | | 21 s | about 21 s | **about 17 s** |

A time is from the restart until the p99 was normal. Of the last column, only the run with both 3 s faults was checked to the end: 372,539
clients were exact, none was cut off, three requests got a 503, and the slowest delivery took 12.3 s.

## The causes

**1. A node that heard nothing let its clients go.** They went to other nodes, which took 101,000 subscriptions to 225,000, and each had to pull.
Now a node that has heard nothing for a second asks the stores, directly, whether they hear the log. While most answer and none does, its
clients stay. It still fails its health check, and tells nobody that they are up to date. A majority is needed because a partition may take one
store along with the node. Comparing positions instead would not work on an idle database. The same signal that lets idle clients go now ends
first syncs and catch-ups too, where before some polled for it and some did not.

**2. Every follower fetched the gap for itself,** at less than the log's own rate, so nodes fell silent again and let their clients go again.
What eight readers ask the leader for is now broadcast once more, which a relay receives once for its machine.

| repair of 15 s of log | times the log's rate | NATS sent |
|---|--:|--:|
| broadcast at the eighth question, and answer the first seven | 1.7 | 150 MB/s |
| once there is a crowd, answer nobody alone | 2.0 | 86 MB/s |
| **and send four messages at a time** | about 4 | 120 MB/s |

We also had a process's followers share what they fetched (`48f5b88`). It had a busy loop that a test found, and once a serve node had only one
follower it was not worth its 50 lines (removed in `1b13d38`). In the last run one store got nothing for 6 s. We guess that the leader's answers
were missing their 300 ms while JetStream had no leader, so a late answer is now taken. That last change has a test, but was not run on the machines.

**3. Past 64 deferred moves, each subscription read its moves one after another.** That is a second of outage. At a tenth of a second for each read,
they come faster than they go, until they time out and everyone pulls. Up to 4,096 now stay deferred, and are read 128 at a time in log order.
In a test of 500 moves, recovery went from 27.6 s and 705 reads to under 2 s and 500. A failed move also cut loose subscriptions that had long
pulled past it, so that a run of failures cut the same ones again and again.

**4. A store that was catching up woke every waiting read at every batch.** A profile showed little else. With thousands waiting it replayed at
1.1 to 2 times the log's rate, and it now does 3 to 4 times until the reads begin.

**5. A slow store made a catch-up's pages short, and short pages made it slow.** A page ended after 2 s, and the next read all the later changes
again. At 1.2 s a read, that was three reads and a turn in the queue for each move. A page may now take half a lease. Moves that nobody needs any
more are skipped, and catch-ups that had to queue leave the store's lane for moves to those who are live. In a test with a store that slow:
2,313 reads, against 4,913 with short pages and 3,365 without skipping.

**6. Waiting was punished.** A catch-up that queued for 10 s, or whose read failed for 3 s, sent its client to another node with the same work and
no views. The queue has one place for each subscription and now has no time limit. A live client waits out the store, with comments to keep its stream
open, unless the stores are heard through NATS and only this node cannot reach them. Clients of one subscription share every page, and not just the last.

## What waiting broke

The fault campaign found two ways in which one client's wait became another's. Each has a test that failed first.

- **Work for an epoch that had ended kept its turn.** The store holds such a read for 10 s, so with no time limit the queue drained at 64 loads in 10 s,
  and a failover took 41 s. A read now ends with its epoch. Ending only the client's request would have left the shared loads and moves in place.
- **A resume waited 3 s behind an older one** whose history was on a lost store node, since they shared a view. Once the store has failed a resume's
  extension, whoever needs less reads their own. Live clients' extensions are still waited for, or in an outage each would start another.

**7. A client whose history was on a lost node held up those whose history was not** (fault seed 3001, 3 s late). Its read was retried for 3 s, or for a minute if its
subscription had stayed live, while it had a shared view's load, a place in the queue, and its subscription's turn. The first fix let others read the view for themselves once a resume's
read had failed (`be8f229`). The same seed failed again, since that freed only one of the three, and only for resumes. Now the store says which kind of failure it is. If the copies that answer
lack the history, the client gets its 503 at once and holds nothing. That also took the first fix's code away.

## When the stores and NATS go together

With 1.5 million clients, a power cut of both cost 52 s and 1.3 million reconnections: no store was left to say that the silence was everyone's. We meant to have serve nodes ask one another, but
they have no port for peers and no roster, and a partition takes whole machines of them. Ingesters have both. **If every ingester answers that it has lost NATS, nobody is broadcasting,** so clients
now stay on that word too. The leader's alone would not do, since a standby on the other side of a partition takes over. If the ingesters are down as well, clients are still let go.

## What is still slow

- **The stores' CPU sets the pace.** Every serve node reads every move for itself, and two stores of 4 cores answered about 10,000 such reads a second, of
  which new moves took 2,300. So a long outage costs about as long again. Answering identical reads once was not tried.
- **Losing every serve node at once costs as much as a cold start.** 138,149 clients were behind 70 s after the restart, and the last was current after
  about 130 s, of which 56 had no writes. It did not collapse, and that run's answers were not checked. Clients that had waited 45 s for their turn gave up and asked
  elsewhere, which made 311,000 subscriptions of 100,000. A request that is not live has no way to say that it is still waiting.
- **A machine that dies silently** can tell its clients nothing. That is for the load balancer's TCP keep-alives.

## Wrong guesses

- We expected the stores' 3 s outage to collapse at this size too. It did not: these stores were back in a second, and it took 35 s to bring out causes 4 and 5.
- Two serve nodes on one machine showed the retries and the slow repair, but recovered. Twenty-four showed the collapse after NATS, and then the
  machine was too busy with other work to say whether a fix had helped.
