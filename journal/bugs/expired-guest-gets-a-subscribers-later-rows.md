# On a subscriber, a guest got rows from after her access had run out

Two models found this, in reviews of the operator's tools and of the core at `37179653`. Their scripts are `upkeep/expired-guest-gets-a-subscribers-later-rows` and `cluster/expired-permission-admits-replicated-rows`.

## How it showed

The database was a logical subscriber. A permission with `expires_at > now()` ran out while the engine was down. Afterwards the guest was sent every row that was replicated in the rest of the outage.

## Cause

Since [an earlier fix](publishers-clock-lifts-an-embargo.md), only the database's own commits move `now()`. On a subscriber the leader makes all of those, so an outage has none.

## Fix

A replicated transaction goes by the clock's reading only if it surely committed within two seconds of the last own commit. Either Postgres sent it that soon and the leader has not stalled since, or this leader committed a tick that soon.
Otherwise the clock's table leaves the catalog at that transaction, and queries with `now()` refetch. The table joins again by a commit after the backlog.

Every leader must write the same log, and this decision is not a function of the WAL. So the leader begins an incarnation, which Postgres remembers, and any incarnation that begins with a replicated transaction stops the clock.

A leader that is behind now also commits a tick each second, so that lag alone costs no refetch.

We weighed ticking by the publisher's time, capped by the next own commit. That holds back the whole backlog, and still leaks if the publisher's clock is wrong in either direction.

## Cost

On a busy subscriber, queries with `now()` refetch after an outage of one to two seconds or more, and may after any restart. Each tick that the leader commits, on any database, takes one more small query.

## What is left

A shorter outage can admit a row that was written up to two seconds after the last tick.

We built an exact rule, which stops the clock at any replicated transaction that may have committed in a later second than the last tick. It also stopped the clock with no outage, under steady writes and quick changes of leader, so `leaders_agree_on_replicated_transactions_and_take_no_time_from_them` failed. That cannot be mended: a tick commits some time after its second begins, and the stream gives no local time for what is replicated before it. Ticking early would instead lift an embargo early. So there must be some allowance, and we kept two seconds.

## Tests

The three tests named `the_clock_…` in `subscribers.rs` of `ingest`. An expected failure there shows what is left. Real processes under steady replicated writes also sent no late row after a kill, a pause, and a crash of Postgres during either.

## Second reading

The fix caused two bugs: [a failover could stop `now()` for good](failover-in-a-replicated-import-stops-now-for-good.md), and [an outage began an incarnation for each replicated commit](outage-begins-an-incarnation-for-each-replicated-commit.md).

Two cases that it left [are fixed too](subscribers-outage-is-missed-after-a-crash-or-a-failover.md).

## The refusal that replaced this fix

What was left could not be mended, so a query with `now()` now gets a 400 if it or one of its relations reads a table that replication can write. The code that guessed at lapses is deleted, with the extra query at each tick. `now()` on a subscriber's own tables is exact, since their commits move the clock, and it no longer refetches after an outage.

The catalog lists those tables, and they get there in two ways:

- The leader reads `pg_subscription_rel`, so the refusal comes before any row.
- It adds a table at the first replicated transaction that writes to it. That depends on the log alone, so every leader does it at the same place.

The list by itself would miss a subscription that is made during an outage. It would also have to name every table once there is another tool's origin, or a trigger that fires for a subscription. The writes by themselves would accept a query in development, and end it in production.

When a table leaves the list the clock starts again, so that no client resumes across the time in which it was replicated.

The tests are `a_table_counts_as_replicated_from_the_first_replicated_write_with_or_without_a_leader` and its neighbours in `subscribers.rs`, which replace those of the lapses, and `now_is_refused_with_a_table_for_as_long_as_replication_can_write_to_it` in [`clock.rs`](../../crates/sharedview/tests/protocol/clock.rs).
