# The fleet through a lost zone

[The last five runs](fleet-on-the-new-path.md) all failed, and the loss of a zone brought the cluster down for good.

## The questions

Each was written down before its run. One machine holds a tenth of the clients. A rehearsal there, with 20,000 clients in three zones, came through the loss of a zone on the engine that the fleet's had brought down, so it cannot answer them.

| run | question |
|---|---|
| 6 | With slack on the edges' machines, and a balancer that heeds health checks, are 1.5 million standard clients on time? Do the stores and the moves now hold through a silent machine, a silent zone and a rolling deployment? |
| 7 | How long do 1.5 million clients take to get their rows from an empty cluster and a real Postgres, and what do the reads cost it? |
| 8 | Does the final build, as it is released, do what run 6 did? |
| 9 | What is the largest share of `screens` that keeps up in three zones? |
