# Three searches for bugs in `a105ae6d`

That commit has the third set of fixes of `e2cbe868`. Three models that wrote none of the code each tested one part of its release build for 25 to 40 minutes, on three or four cores of a busy machine.
They wrote 20 scripts, in `engine`, `pages` and `runbooks`. Two of those show one bug. Nearly half passed at `ccd6d130` or were traced to a fix, **both leaks among them.** [The list of bugs](bugs/README.md) has each.
This page has what held, and the leads that nobody has followed. The ids are [the promises'](promises-at-e2cbe868.md). The checkers are not in the repository.

## The core

**A record of clients under faults** compared about 400,000 states under some 100 faults. It had tokens that expire, tickets, quotas and sleeping clients. No write was lost or doubled, and no node crashed.

- Its first run showed one wrong state and three leaks. Both were put down to the checker **by inference**: a time filter still moved rows after the last harvest of the WAL, and another client of the same user rightly vouched for a lapse. Neither recurred once those were changed.
- Three more runs failed: for a window's refetch, which is fixed; for the refetch at a new label of an enum; and for queries that went back to `loading` after an early write, with 401s that the checker's sleeping clients caused. A run with tiny groups had the refusals that it was meant to.
- After failures, the checker was changed to excuse that label, a withdrawal in a cold start, and a sleeping client's lateness. Its self-test catches 14 of 14 kinds of damage, and plants none for its three new rules.

Leads:

- A client that sleeps just after a first sync of several pages is sent a net change, and no refetch. Its rows are right, but B3 says "exactly". This was only read.
- The rule for lapses compares Postgres's commit times with the issuer's clock, so a skew of over 5 s should show that much of a lapse. This was only read.
- One recovery took 38 s, after a restore of Postgres and all nodes. It was not traced.

## The clients

All ran against one process, under light load.

- **Offline writes in Chromium** under 17 kinds of fault: 888 writes and 4,805 states, and none wrong.
- **The SQLite and PGlite stores:** 702 rounds. **On-demand TanStack DB:** 1,993 rounds, of which 1,263 had offline writes. Every settled state was right.
- **Server-rendered React in three tabs:** clean without a store. With one, the checker flagged states. Those that were read fit a known issue or what is meant, and not all were traced.

Leads:

- A new row can appear in a search that a pending rename takes it out of.
- A backlog of writes is quadratic: 2,250 drained at 14 a second, on busy cores.
- Advisory locks and temporary tables outlast a handler's own `COMMIT`.
- A row that a guess moves to a new group leaves the old group's count, but the new group is not shown if the query has a `min` or an `avg`.

## The operator's tools

Each ran once, on one process under light load.

- **The upgrade from `e2cbe868`,** on Postgres 15 and 18 with four kinds of role: 33 handles of 17 kinds of query resumed, but for aggregates by an enum. With 16 migrations around its steps, each client ended right, or with a 400 for a key that had moved.
- **26 harmless commands** caused only the documented refetches. **Four promotions** gave right rows. **A subscriber** had no torn state in 140 s of kills, pauses and crashes.
- **About 140 deploys with canaries,** and 52 random histories, never served a replaced file.

Leads:

- `key_choices` keeps another database's oids after a full dump, so a collision could give a table another's choice. This was only read.
- Once, a default on a key of two columns and a first `CLUSTER` of a partition caused a refetch, just after other tables were reindexed.
- Nobody tried a cluster's upgrade, `status`, or recovery from a WAL archive.
