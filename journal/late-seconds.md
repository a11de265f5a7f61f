# Why `machine` missed its latency gate

**The problem.** In four quiet runs the worst 10 s had a p99 of 332 to 434 ms, against a limit of 250. The late seconds came in spikes, on both sides of the walsender,
and nothing in the report said why.

**How we found out.** A script sampled `/proc` and the nodes' metrics beside six runs of 75 s, and printed what each of the worst seconds had in common. The engine was
`359659d`, on an otherwise idle 32-core AMD guest, with each node's threads left at the default and set to two in turn. Three patterns covered nearly all of them:

| late seconds | what they showed | p99 of such a second, ms |
|---|---|--:|
| Runs of 1 to 6, at no particular event | The walsender used a whole core, waited for none, and fell up to 1 s behind. | 135–1,450 |
| A 100-task storm, and the failover | The serve nodes used up to 7.5 cores. With 4 threads a node, and with 2: | 260–477, and 131–214 |
| Two runs, for 5 s or more | The host took 3 to 12 cores from the guest. | 200–1,340 |

## Wrong guesses

- **The store's `fsync`**, which we had named as the first suspect. An `fsync` took under 10 ms in all those seconds. [Taking it out of the way](store-held-rows.md#writes-wait-in-memory-while-the-tree-syncs)
  changed nothing on this disk.
- **Deferred moves**, which make every subscription of a plan wait for one fill, and so for the walsender twice. We counted: 0.6% of deliveries had waited for one, and
  2% for a move of their own, even on a starved machine. The plan to let each read its own group instead was dropped.
- **The scheduler.** Each Postgres backend is a session, so Linux gives each of the 250 as much weight as the whole engine. But 15 cores were idle, and the walsender's
  wait for a core was under 20 ms a second.

## The walsender's window was not closing

We had [narrowed its TCP window](walsender.md#the-narrow-window-again) so that its sends would only append to a buffer, and had checked that on a backlog. But at
25,000 commits/s a rest of 5 ms gathers little more than one window, so it still sent 2.2 packets a commit. That left it 20% of a core to catch up with.

On our Intel machine the same walsender takes 0.4 core, so the fault could not be seen there. These are from the AMD guest, under Kestrel's writers: six runs, three of them with
all of `machine`'s clients, each trying every setting for 2 s.

| window, rest after a full burst | walsender's cores | share of it in transmitting | s to make up a pause of 0.6 s |
|---|--:|--:|--:|
| 32 KB, 5 ms (before) | 0.78–0.89 | 32–36% | 0.41–0.86 |
| **32 KB, 10 ms** | **0.57–0.64** | 18–24% | 0.31–0.60 |
| 16 KB, 10 ms | 0.55–0.62 | 16–18% | 0.35–0.69 |
| 8 KB, 5 ms | 0.60–0.65 | 15–20% | 0.24–0.61 |
| 8 KB, 10 ms | 0.55–0.60 | 12–16% | 0.36–0.79 |
| 4 KB, 5 ms | 0.57–0.65 | 14–16% | 0.33–0.98 |

The narrower windows gain little more, and in `cargo bench -p sv-postgres` they drained a backlog more slowly and cost the engine two to four times as much. So only the rest
was changed. It adds about 3.5 ms to the median, from 10.0–10.4 ms to 13.3–14.5 at the batch's cut. Letting each burst end before cutting won back about 2 ms of that (`a758bff`), which
was not worth its code.

## Threads

A serve node had four threads. The default is [now](cpu.md) one more than the node has roles. We did not find out why more threads made bystanders wait longer, and with
three runs each on a shared host the difference is not certain. Our guess is the one lock that they all take.

## The result

Six more runs of 75 s, at `8c7f536`, all passed the gate. The worst 10 s had a p99 of 194, 134 and 140 ms with `--no-gzip`, and 214, 142 and 156 ms with gzip, and the walsender took 0.58 to 0.60 core.
What is left is the 100-task storm and the failover, at 150 to 350 ms for their own seconds. In the storm each of Kestrel's workers parses 135,000 rows on one thread, so much of that is probably the clients'.

## The host

Nothing is to be done about it. Each run in [the results](earlier-runs.md) gives the time that its cores waited for the host.

## The outcome

Three full runs of `6104056` alternated with three of `359659d`, each under its own generator. The p99 of the worst 10 s was 172, 124 and 192 ms against 786, 461 and 885, on 5.5 to 5.7 cores against 6.0 to 6.5.
The median rose from 18 to 21 ms. Their vCPUs waited 36, 8 and 50 s for the host, against 162, 113 and 17. Nearly the same engine later [missed the gate three times](earlier-runs.md#machine), with waits of 155 to 480 s.
