# Power cuts of the rewritten store

**The question.** Do the store, the saved log and the ingester stay exact when machines lose power under load, and their unsynced writes are really gone? [The last such test](results/fleet.md#power-cuts) was of another store, with no zones and no edges. One machine cannot answer it, because a killed process keeps its page cache, and the campaign only imitates the loss.

**The test, fixed beforehand.** Seven machines with 23 cores in all. Each of three zones has one with NATS, an ingester and a store, and one with a serve node and an edge. The seventh has Postgres 18, the writers and the clients, and keeps its power. We cut one machine, one zone, and then all six. No refetch is excused. Delays are excused until 15 s after each restart, as in the last test.
