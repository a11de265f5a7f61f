# Overload at `4bf6f264`

A model restarted, starved and overloaded a small cluster, to see whether it recovers. The scripts are not in the repository. Promises such as D43 are in [the full list](promises-at-e2cbe868.md), and line numbers are those of `4bf6f264`.

**No wrong answer, lost write or crash was found.** What fails is availability and recovery.

## The rig

The rig had six cores, and pgbench made the commits. It ran Postgres, NATS, ingest, two stores, two serve nodes and the shipped HAProxy, with default flags. Each person is our client, with twelve queries. A *screen* is four new queries, and counts if it opens within 2 s.

So that the engine is the limit, **each serve node has about a third of a core**, by SIGSTOP. With 2,000 people the pair sustains about 800 commits and 200 screens a second, which is called 100% below. That is several times the clients for each core that deployment.md allows for screens, so trust the ratios more than the seconds. The host was shared. Causes come from reading the code, and no script has been seen to pass on a repaired build.

## A rolling restart

- At 35% load, changes were **34 s and 26 s** late (2 of 2), and at the worst everybody was late. The nodes that were up reported 0.4 s of lag. D43 promises 2 s.
- With 750 people on one whole core it held, at 1.8 s (one run). A resume costs about 0.25 ms for each query, so the limit is near 700 people for each core that remains.
- Behind two edges, with 1,500 people, a rolling restart had not recovered after 50 s. It did so 34 s after the load was cut to a quarter (one run, with HAProxy's core nearly full).
- Cause: crates/http/src/server/listener.rs:85 closes all 32 groups of connections at once. The next node builds and catches up each query from nothing. Because a restarted node gets no clients, the second node to stop has every client. A resuming subscription has no position (crates/serve/src/state.rs:323), so it is in no sample of lag.
- Design: make before break. Tell the client to move, and keep serving it until its new channel has a checkpoint. Pace that by the receivers' consent, as relief.rs does. Measure lag as the age of each channel's last checkpoint.

## A restarted node gets no clients

- A minute after a restart the nodes had **0 and 2,000 channels**, and 0 to 2% of screens opened, against 98% before (2 of 2). Both passed their checks. Nothing suggests that it ends.
- A third serve node, added at 140%, had 5 channels after 25 s, so **capacity did not rise**. A restarted edge had none after 12 s (one run each).
- Cause: channels never end, and a node gives up clients only when live changes are 5 s late (crates/cluster/src/relief.rs:161). The scheduler protects live changes by starving first syncs, so that never happens.
- Design: publish each node's load, and move channels continuously towards the mean by the handover that a rolling restart needs. A jittered greatest age for channels would be a cheap start.

## A storm of reconnections

- At 70% load, recovery after Postgres returned took **72 s** (2,000 people, down 30 s) and **92 s** (2,500 people, down 45 s). D48 allows 60 s. Each person connected seven times. In the second run no screen opened for over 80 s.
- With no quota, and 3,600 people on one core, the same storm ended in 34 s (one run). So the quota probably lengthens it.
- 20 s of 4,800 commits a second led to the same state in one of two runs. It then lasted 50 s at the normal load, and 45 s more at a quarter. That run followed other overloads. The other recovered in 10 s.
- Cause, a loop:
  1. A restart or promotion of Postgres closes every channel (crates/serve/src/channel/mod.rs:348).
  2. Catch-ups have no admission (crates/serve/src/state/answers.rs:81), so all advance slowly together.
  3. Clients give up after 3 s of connecting (clients/typescript/src/connection.ts:29) or 6 s of silence. They retry within 1.9 s, perhaps on the other node, and send their openings over HTTP (network.ts:109).
  4. The engine has no input that cancels a request, so it finishes the abandoned work too.
- Design: admit whole channels through one bounded queue, and send the waiting ones heartbeats. Cancel work when its client leaves. Give clients one retry budget with exponential back-off. Carry channels across a restart that lost nothing.

## Too many new queries

- Goodput collapses: **196 screens a second at 100%, 151 and falling at 150%, and 0 at 300%**. Nothing was refused or shed, and all checks passed, although D92 promises a 503. It recovers in 4 to 8 s.
- Repeats: 0 in 2 of 2, at 1,000 a second. At 750 a second it gave 0 in one run and 142 in another.
- Cause: shedding depends only on the lag of live changes (crates/serve/src/lag.rs:121). First syncs wait in order for up to 5 s for one of 256 places (crates/http/src/pages.rs:32), and abandoned ones run on (pages.rs:278).
- Design: shed by time in the queue, serve the newest first under overload, and refuse before planning. Export the time to first rows, and use it to balance the nodes.

## A hot row

- At 35% load, a row that 200 people see is updated 3,000 times a second for 20 s. **A minute later they were 73 s and 75 s late** (2 of 2), and only 36% of everybody's screens opened. No check failed. The same updates of an unseen row are harmless.
- At 200 updates a second the serve nodes were full but on time. At 1,000 they fell behind, as did the clients' process. That run went on to 3,000, and its team was still late 110 s afterwards, with other faults meanwhile.
- Cause: every version is decided and sent for each member. The rule that starting again is cheaper applies only at admission (crates/serve/src/channel/slot.rs:72 and :91). So a connected client is due 60,000 versions of a ten-row window. The scheduler's shares are by plan (crates/engine/src/scheduler.rs:110), which all tenants have in common.
- Design: let a channel that is behind skip to a later checkpoint with the net change, which is still one position's state. At least apply the refetch rule to connected clients. Share work by tenant.

## Nothing opens while Postgres is down

- **No screen opens, and no dropped client can resume** (2 of 2), although the nodes hold the rows. Every node fails its check within 10 s, so HAProxy has none. Clients made 16 times the usual number of queries. The manual admits the 503 for new streams.
- Cause: crates/sharedview/src/health.rs:164, crates/serve/src/channel/mod.rs:94, and `await_source` in crates/http/src/admission.rs. `backOff` stops growing at 1.6 s, and applies to each query.
- Design: a fault that all nodes share must not take them all out of the balancer. Serve resumes, and tokens that were seen before the outage, as `behind`. The same happens in overload: in one run of the checker both serve nodes left the balancer for being 5 to 9 s late.

## Other trials, one run each

| trigger | result |
|---|---|
| All reconnect, 70% | 15 s late, recovered in 20 s, no check failed |
| A serve node killed, 70%, no edges | 19 s late, and almost no screen for 40 s |
| The same behind edges | 4.3 s late |
| An edge killed | 16 s late, and no screen for 20 s |
| Postgres crashes, or is promoted | 3.8 s, and 8 s. Every channel closes, even when `promotion_is_free`. |
| Its ordinary connections are 200 ms slower | A screen takes 2.1 s, where it took 21 ms. |
| They are 1 s, or 4 s slower | Almost no screen opens. Live changes are 1.2 s, or 7 s late, since each batch waits for a query (crates/postgres/src/gate.rs:71). Recovered in 4.5 s. |
| A million rows updated, or deleted | Everybody is 2.4 s, or 4.2 s late, as documented. |
| A store node added | No harm. The stores were not the limit. |
| 40% of clients lose 25 to 45% of packets | No harm to the others |

After these runs, about 9,000 sampled results all equalled Postgres's.

## Leads

- A serve node behind busy edges was still running 30 s after SIGTERM, twice.
- Not tried: TLS, compression, nginx, stores as the limit, or several cores for one node.
