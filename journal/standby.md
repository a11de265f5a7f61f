# Replacing one process

## The problem

A second single process on the same database answered 503, "waiting for the log to start", for as long as the first ran. A rolling deployment
ends the old process only when the new one is ready, so it hung. On the same data directory the second process refused to start.

Testing found something worse. A standby evicts a leader whose keepalives it does not hear, and a single process has no network to hear any on.
It held back only while its own log was empty. So a process that had once led, and came back from a pause to find itself replaced, evicted its healthy
successor after 2.5 s, and was evicted in turn. Each turn began an epoch, and made every client refetch.

## What the standby takes over

A client can resume only where the epoch, the catalog and the history since its offset are. A single process keeps all three in its data directory.

| option | |
|---|---|
| **Wait for the lock on the same directory, and then start as after a restart** | Chosen. It needs no new proof: the anchor, the bookmark and the store's recovery already make a restart exact. From the old process's end to a 200 took 111 ms after SIGTERM and 117 ms after SIGKILL, in a debug build with a small store. |
| **Wait for the slot, with a directory of its own** | Also supported, since it is what a deployment without a volume does. It begins an epoch, so everybody refetches. |
| Keep the epoch and the catalog in Postgres, so that any successor can continue them | Not built. It saves only the clients whose offset is at or past the slot's position. Every client that is away, or idle with an older offset, still needs the old history. |
| Stream the log and the history from the old process to the new | Not built. That is a cluster, which exists. |

The lock is also the fence. A paused process could write to the directory when it wakes, so nothing takes the lock from it. The lock used to be released when
the runtime had shut down, which gives up on blocked threads after a second. Now only the end of the process releases it.

## What it says

The deployment must hear "ready" and the load balancer "not yet", from one URL. A 202 does both: Kubernetes and `curl --fail` take any 2xx, and a balancer can be told
to take only 200. HAProxy's default takes any 2xx too, so its configuration now says `http-check expect status 200`.

A 202 gets the old process killed. A standby that has merely found the lock taken has shown nothing, so it first runs the doctor's checks, and answers 503 until they find no error.

## Who may be evicted

Never evicting in a single process was the simplest fix. But after a broken connection or a crash of its machine, a process finds its *own* old walsender on the slot,
and would wait 15 s for Postgres to end it instead of 2.5 s. The slot's position tells the cases apart: a log's own writer keeps the slot behind that log's anchor.
If the slot is past it, the holder is writing another log, and is left alone.

Two copies of one directory pass that test until the slot moves, which on an idle database takes 10 s, so one may evict the other. The documents say not to do that.
