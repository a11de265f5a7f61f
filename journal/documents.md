# The documents, tried by an outsider

A reader who knew Postgres and web development, and had not seen this project, followed the documents without opening the code. This was one reader, once, on Linux as root.

## What was followed

| pages | what was done | a person would need, apart from builds |
|---|---|---|
| [Installing](../docs/deployment.md#installing), [the tutorial](../docs/tutorial.md) | `make dist`, and the tutorial in an empty folder. All six steps worked in Chromium at the first attempt. The archive's binary was run by hand, and not under systemd. | 10 minutes to paste, or 25 to read as well |
| The README, [Deployment](../docs/deployment.md) | One process with a role that owns nothing, and its replacement by a standby. `make cluster`. A cluster by hand on loopback, with three NATS servers, seven nodes and HAProxy. | 10 minutes for one process, and 30 for the cluster |
| The index, and twelve pages for new users | They were read, and not run. | |

The times are estimates. Containers, relays, TLS and managed services were not tried.

## What failed, or had to be guessed

No command failed as written. These steps were missing or misleading:

- Installing ran `doctor` for a role that it had not created, and started the service. Deployment then began from a machine on which nothing ran yet.
- Deployment said not to expose `/metrics` and `/v1/health`, but its HAProxy configuration exposed both, and its nginx configuration the second. The page now has the lines that close them, and they were tried.
- Nothing said how to go from one process to a cluster, or that a new cluster reports `the log is unavailable` for a few seconds.
- With `SHAREDVIEW_JWT_SECRET` still set from the tutorial, `sharedview dev` demands `--shapes`, and does not say why.

## What was marked

There were about 110 edits, on 16 pages. Most were for a sentence that took two readings, or a word used before it was explained: refetch, first sync, store, reach, ingester, admit, and "costs" for "makes refetch". Managed Postgres had the most.

Five claims were stronger than another page, or than the trial:

| claim | against it |
|---|---|
| There are only two ways to a wrong answer, and both are privileged. | [Subsets](design/subsets.md#what-the-rules-do-not-give) describes a race that needs only a slow reply. |
| All the promises hold for windows. | The same page measures 6 s against the promise of 2 s. |
| A channel carries any number of shapes. | The limit is 1,000. |
| An empty data directory is always safe. | It is, but the clients of a single process refetch. |
| A standby takes over as soon as the leader's connection closes. | When a NATS server, a store node and a serve node were killed with the leader, the next change took 6.5 s, and the standby waited for JetStream. The guarantees excuse that, as several failures at once. |

Each now says so, or links to the page that does.

## Faults of the program

They were reported, and not fixed in this trial.

- The log's warning about `max_slot_wal_keep_size` puts its SQL on one line, so that a `--` comment swallows `SELECT pg_reload_conf()`.
- `doctor` grants `SELECT` on a table that it has just said cannot be synced, for lack of a primary key.
- `uninstall` prints nothing, whether or not it removed anything.
- In the tutorial's application, sharing a list with somebody who already has it gives a 500.
