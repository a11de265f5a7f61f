# Three searches for bugs in `37179653`

That commit has the first fixes of `e2cbe868`. Three models that wrote none of the code each tested one part of its release build for about 45 minutes, on two to four cores of a busy machine.
They wrote 23 scripts, in `cluster`, `devices` and `upkeep`, and two pairs of those show the same bug. Most of the bugs were caused by a fix, or were a fixed bug that could be reached in another way. [The list of bugs](bugs/README.md) has each.
This page has what held, and the leads that nobody has followed. The ids are [the promises'](promises-at-e2cbe868.md). The checkers are not in the repository.

## The core

- **A record of clients under faults:** 8 seeds, 85 faults and 305,000 states compared. None was wrong or out of order, and no node crashed (B1 to B3, B5 to B7, D1 to D4, D7, D8, D29, D35, D36, D60 to D62, D64, N1, N25, N27, N28). Four runs failed for known reasons: seeds 901, 902 and 908 for groups that refetch at a new label of an enum, and 903 for rows withdrawn after 503s. The checker's test of itself was not run.
- **Large commits that move 100 to 700 users together,** with pauses, kills and resumes: 714,000 states in 14 runs, and none was wrong. This checker does not judge lateness, and was not tried on planted damage.
- **39 changes of shapes with revisions,** across partitions, lost disks, dropped slots and restores (N37, P83).

Leads:

- One commit that moves 3,000 to 6,000 users out of their own projects and into 20 shared ones made them 3 to 5 s late, and a bystander 1.3 s.
- Not tried: restores with RAM, padded event streams behind proxies, `Views::extend` against `--view-bytes`, and holes in the log with a NATS replica that has diverged.

## The clients

- **Offline writes in Chromium:** 557 writes under 32 faults (N32, P49, P56).
- **14 kinds of on-demand query in TanStack DB** 0.9.2 and 0.15.2, for 2,000 rounds online (N4, P65).
- **940 rounds of windows, aggregates and related rows** with SQLite and PGlite, through reloads, changes of organization, migrations, kills and an upgrade of the engine. Only settled states were compared (N16, N27, N28, P11, P42, P66).

Leads, from reading only:

- `organizationClaims` turns off the comparison of `iss`.
- A handler that runs `COMMIT` or `ROLLBACK` itself is not noticed.
- Not tried: Electric's client, TLS, HTTP/2, React, rendering on a server, and stores that the client of `e2cbe868` wrote.

## The operator's tools

Each of these ran once, under light load.

- **Outages of 100 to 110 s** of each role, of NATS and of Postgres. Every client was right within 9 s, and only the stores' outages caused refetches (D10, D48, D89).
- **A logical subscriber,** through 62 rounds of large, prepared and rolled-back transactions under kills (B2, D61, D87).
- **The upgrade from `e2cbe868`,** by the manual's steps, rolling forward and rolling back, with no refetch (D96).
- **A full disk** on one, two and three NATS servers lost nothing (B1, P99).
- **118 filters in Sydney's zone,** of which 114 were refused; **98 policies,** of which 49 were imported; and **34 maintenance commands.** No row was wrong (D24, D51, D52, P85).

Leads:

- NATS turns JetStream off when its disk is full, and needs a restart. Freeing the disk alone left the cluster at 503.
- `status` once failed just after a full restart, while all nodes were healthy. It counts a NATS replica that lags as up.
- Not tried: promotions, point-in-time recovery, and the manual's steps for going back.
