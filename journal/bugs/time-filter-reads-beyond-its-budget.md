# A client's time filter reads beyond its budget

A model noted this while it wrote the threat model. It has no script.

**It is still open.**

## How it shows

A user with a budget of 100 KB narrows a named shape by `due > now()`. The engine reads nearly 3 MB of everybody's rows from Postgres, and the user is not refused.

## Cause

To find what a tick moves, `Locator::crossed_rows` reads the rows near that time. It does so once for a whole plan, and not for any one subscription.

## What we tried

| attempt | outcome |
|---|---|
| Charge the user, as their stream goes on, for all that is read for their subscription. | It charged 156 bytes, since those reads are no subscription's. Dividing them among a plan's users would refuse a user because of other people's rows, and so reveal their size. |
| Find a tick's rows only among the groups that the plan's readers reach. | Nobody else's rows were read. But every second then goes through all the rows of all such clients, where today it takes only those that are due. We did not measure how many clients that would make late. |

Neither was kept. A fix needs groups that are keyed by both the claim's column and the time.

## Test

`known_issue_a_clients_time_filter_reads_beyond_its_budget`, in [`tokens.rs`](../../crates/sharedview/tests/protocol/attacks/tokens.rs).
