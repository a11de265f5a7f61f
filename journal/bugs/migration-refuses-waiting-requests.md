# A migration makes waiting requests get a 503

This is fixed. It gave no wrong answer and no refetch, since every client asks again.

## How it showed

The campaign reports a 429 or 5xx as `Refused` unless something has failed. Seed 14, with `--faults 8 --overlap 2 --only MigrationStorm,Rewriting,ReconnectWave,rails_,partitions_,backfill --subscriptions 50 --commits 100`,
had 84 such clients: 80 in a storm of migrations, three when an enum was renamed, and one when a column was rewritten under its subset. [The protocol](../../docs/protocol.md) does not list a migration among the causes of a 503.

## Cause

A node used the 503 to have a request planned again. It did so when a name that the query may use had changed, when an arrangement was dropped, when the catalog changed during planning or admission, and when the ingester or a store answered `Outage::Stale`.
A store gives that answer to any reader that has not heard of its newest migration, whichever table it reads.

## Fix

All these refusals are now one, `Refusal::overtaken`. `Serve::replanning` repeats a request, a subset or a shape's admission to a channel that ends with it. Each attempt begins with what the client sent, and nothing has been sent back,
so it is exactly the client's own retry and can give no answer that that could not.

It repeats only once the node has another catalog, for which it waits up to 2 s, and it makes at most 16 attempts. A node that is too far behind therefore still answers 503, and its client tries another.

After the fix, seed 14 had no 503 at all. It still failed, with 52 `Late` where there had been 497, all in its second storm, and the slowest took 10.5 s. That was a debug build on four cores at a load average of 100.
The three that it printed were scans of `articles`. With an optimised build on four cores of its own, [the round passed](../results/faults/896fb5a.txt), and the slowest delivery of a storm took 1.4 s.

**Channels.** A shape that had sent changes which no checkpoint had followed was still ended with a 503, since under another handle those might have had another order.
It is now admitted again from the last position that it has completed, which gives a 409 if one is due. If it is inside a transaction, it goes on from its cursor and on the access paths that it had, which decide the order.
Only if those paths no longer exist must the client discard its changes, which takes a 503. A catch-up that fails for good inside a transaction now gives a 409 too. Its 503 had made the client begin that transaction again for ever.

A first sync that finds its table locked for over 3 s gets a 503 too, as [documented](../../docs/postgres.md).

## Cost

A long poll that is repeated starts its wait again. A node that is behind a migration takes longer to answer 503: 2 s more if its catalog does not move, and up to 16 attempts if it keeps moving and never catches up.
The refusals have lost their separate texts.

## Tests

`a_migration_refuses_no_request_that_is_waiting` in `end_to_end/migrations.rs`, which fails without the fix, and `crates/serve/tests/serve/replanning.rs`.
The last four tests in `crates/serve/tests/serve/channels.rs` are of channels. The first of them used to accept a refetch, which its migration always caused. It now has one that causes none, and checks that the shape was admitted again.
A reader found it stricter than before, and saw it fail when the new admission was made to refuse. The next test now requires the refetch that it used to accept.

## Second reading

Only read, and no wrong answer was found. An error after a response's first piece is not repeated. Each attempt takes its user's turn and is charged anew, and holds no turn while it waits.
A request checks its token after every attempt, and a channel ends an expired shape by its own timer.

Two costs were missing above. A shape that is being admitted again holds up its channel's checkpoints, for 2 s on a node whose catalog does not move. And each attempt has its own heartbeat and `--page-timeout`,
so a long poll that is overtaken can outlast a proxy's timeout, which its client treats as it did the 503.
The test still gives the long poll up to 1.8 s to arrive, and accepts fewer statuses than before. A slow machine can only make it miss the bug.

A reader only read the admission from inside a transaction, and found no gap, duplicate or torn checkpoint. A cursor is used only on the paths that it came from. If a revision has taken those away, the shape still ends with a 503, and its client resumes from its last checkpoint.
