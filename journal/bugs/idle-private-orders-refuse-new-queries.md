# The orders of idle private followers had new queries refused

## How it showed

A second model's reading of [the bound on orders](orders-of-related-rows-exhaust-memory.md) found it before any release. It was shown only in the engine's tests, and has no script.

Users opened a list whose related rows have a limit and hide among too many others to share. The twentieth was refused for lack of room, though the rows of fifty fitted.

## Cause

The orders of all private followers have one meter, but each follower could drop only its own. An idle one never did.

## Fix

At a tick, private followers drop the older half of their unused orders while that meter is over three quarters full. The shared orders already had this rule.

## Cost

A group whose order was dropped is sorted again at its next change.

## Test

`the_orders_of_idle_private_followers_make_room_for_a_new_one` in the engine's `hidden_rows.rs`.
