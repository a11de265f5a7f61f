# A reading of the engine's fixes since `4bf6f264`

Fixes here have often bred bugs. So a model that wrote none of them read each change to the crates and the SQL, and tried to break it on the real programs: a development build, Postgres 15 and 18, and NATS, on four cores of a busy machine. Each case ran once. The scripts were throwaway, and what broke has a test.

## What broke

| what | outcome |
|---|---|
| [One client of a proxy vouched for another](bugs/one-proxied-client-vouches-for-another.md), so a returning user was sent what came and went. | Fixed. |
| [A handle from `4bf6f264` had no term](bugs/old-handle-has-no-term.md). | Fixed. |
| [A first file of shapes came back](bugs/first-file-returns-after-one-with-a-pool.md) after one with a pool. | Fixed. |
| [A skew of Postgres's clock](bugs/skewed-clock-reveals-a-lapse.md) was forgotten with its leader. | Fixed, unless no leader saw it. |
| [Imported shapes](bugs/tightened-policy-leaks-through-an-imported-shape.md#second-reading) outlasted a table's new row-level security, or a swap of tables. | Fixed. Without event triggers, any change is still noticed late. |
| [A client that drops every witness](bugs/bare-offset-keeps-what-a-restore-undid.md#second-reading) refetched in a tight loop. | Slowed to once a second. It still never goes live. |
| [A token with no `iat`](bugs/new-member-reads-the-old-primary.md#second-reading) paid for a check of the primary at every first sync. | It pays only when it is new to the node. |

## What held

| fix | what was tried |
|---|---|
| The upgrade, bare offsets and the end of subsets | Twenty of Electric's clients and two of `4bf6f264`'s stayed open across an upgrade, with one process on 18, and through an edge on 15 that had had `--electric-subsets`. They polled or used SSE, with and without `changes_only`, a token or the secret. None refetched, then or in the next 45 s, with a term of 8 s. |
| Electric's SSE behind a proxy | With Electric's own list of parameters it never refetched. Without `experimental_live_sse` it refetched at the end of each term, and its rows were right. |
| Column lists | 23 commands on each version: savepoints, `DO`, serializable, the replica role, partitions, identity indexes and generated columns. No update failed, and every printed remedy worked. |
| `pg_upgrade` | 15 databases went from 15 to 18, and were also dumped and restored: a table's own `FULL`, partitions, a column added later, three kinds of role, two engines, and one upgraded from `4bf6f264`. No update failed. |
| Slices of partitions | On 18, 25 tables, with 21 types of key, odd names and unusual output settings, gave Postgres's rows for four queries each. Keys that allow NULL are refused earlier. |
| The table of locks | With 1,080 places, twelve clients read range, two-level, hash and enum partitions on both versions. The engine held at most 762 locks, and no write failed. |
| Revisions | 14 sequences of upgrades, signals, late deploys and lost directories, on two serve nodes and an edge, and a change of the peers' secret. |
| Changed policies | 18 migrations, with new files and with `4bf6f264`'s. Postgres 15 and 18 gave the same hashes. |
| Logical subscribers | `now()` was refused and allowed again as subscriptions, partitions and another tool's origin came and went, also across the upgrade. |
| Late checks of the catalog | `REINDEX CONCURRENTLY` made nobody refetch: on 1.5 million rows, behind a 6 s reader, or beside other writes. |
| `GET /v1/shapes` | It needs a valid token, is not cached, answers CORS, and gives a 503 while a shape is contested. |

Our wrong guesses: that a table's own `FULL` would escape the guard of `pg_upgrade`, that a slice would lose NULL keys or misread a bound, and that a long rebuild would count as a late check.

A physical copy, a standby's subscriber and the charge for time filters were only read.

## Costs that we saw and left

- A proxy's client whose node was killed near the end of a term refetched after a gap of seconds, since its handle dates from the start of its last response. With SSE and the default term, by arithmetic, 35 s away can be enough.
- A table that is refused for its locks is refused even for a read by its partition key, if that key is an enum.
- A node that kept its directory fails its health check if only a comment in its file has changed.
- When a table stops being replicated, every query with `now()` refetches.

## The tests

We compared each changed or deleted test with its former self. Apart from the simulation, those that were changed on purpose are as strict as the new behaviour allows. The upgrade from `e2cbe868` excuses `bare_offset` only during the outage, and its clients must still reach the right rows.

Four checks that nobody changed had become vacuous. They forge an offset with no witness and expect a 409, which `bare_offset` now gives whatever the guard under test does. They are in `lapses.rs`, `windows.rs` and the fault campaign's `guards.rs`, and now look at the reason.

**The simulation has lost some strictness, and we did not restore it.** Its clients now all keep their witnesses, which probably hides the planted bug `memory-restore-unnoticed`. One seed in 15 used to catch it, and none of 100 did. `make planted` may so fail for it. The likely fix is to let the clients that call `serve` directly drop their witnesses again in half of the seeds. That was done later, and one seed in ten then caught it.

We did not close [the 400 that shows a hidden row](bugs/strangers-row-fails-a-list-and-shows-that-it-exists.md#proof-that-no-fix-closes-the-leak). Reading `0xff` needs the server's version and mends one spelling, and we found no fault in that entry's argument.
