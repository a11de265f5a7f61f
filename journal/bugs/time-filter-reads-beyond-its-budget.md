# A client's time filter read beyond its budget

A model noted this while it wrote the threat model. It has no script.

## How it shows

A user with a budget of 100 KB narrows a named shape by `due > now()`. The engine reads nearly 3 MB of everybody's rows from Postgres, and the user is not refused.

## Cause

To find what a tick moves, `Locator::crossed_rows` reads the rows near that time. It does so once for a whole plan, and not for any one subscription.

## What we tried first

| attempt | outcome |
|---|---|
| Charge the user, as their stream goes on, for all that is read for their subscription. | It charged 156 bytes, since those reads are no subscription's. Dividing them among a plan's users would refuse a user because of other people's rows, and so reveal their size. |
| Find a tick's rows only among the groups that the plan's readers reach. | Nobody else's rows were read. But every second then goes through all the rows of all such clients, where today it takes only those that are due. We did not measure how many clients that would make late. |

Neither was kept. Refusing `now()` in a client's filter was proposed too, but real screens need it.

## Fix

A subscription whose client compares the time has a *payer*, which is its user's tab. When a read for ticks makes the source fill a bucket, the serve node divides those bytes among the payers of all subscriptions that make the same comparison. A screen that 10,000 users have open thus costs each of them almost nothing, and a user who invents a moment pays for it alone. An edge passes the tab on.

The charge goes to `source_bytes_per_user`, and to a second bucket of the same size that only ticks fill. Once that is full, the user's time filters get a 429. A channel looks every 10 s, and such an event stream ends every 30 s. A budget that searches have spent ends no stream.

We accepted what the first attempt had refused: a 429 says that others have many rows near that time. A filter's delay already said so, and so does the budget of a lookup column.

## What is left

- A user overspends by what is read until the stream ends and its subscription has lingered, which is about 90 s.
- A subscription that an edge moves to another serve node has no payer there, and an edge hears charges for only an hour. Neither has one that has taken other access paths than the best.
- Groups that are keyed by both the claim's column and the time would read nobody else's rows at all.

## Test

[`time_filters.rs`](../../crates/sharedview/tests/protocol/attacks/time_filters.rs), which also runs behind an edge.
