# A node beyond its capacity fell behind for ever

## How it showed

A model's [runs with twelve queries for each client](../screens.md#where-it-collapses) found it at `9b766a89`. It has no script.

At 45,000 clients, changes were 7 s late and rising, and never became current.

## Cause

A late node refused first syncs and failed its check, but kept every subscription that it had.

## Fix

A node that has been overloaded for a minute, and is not catching up, ends up to a quarter of its subscriptions with a 503, those furthest behind first. It does so again every 10 s until it gains, but keeps 64. What is left is its ceiling, above which it makes no subscription, even for a resume. The ceiling rises by an eighth for each 10 s on time, or triples if the engine was mostly idle. It goes once three quarters of it are unused.

## What failed on the way

The first rule went by the median subscription. A node that was only a little over its capacity then stayed 14 s late for a tenth of them or more, and never acted.

The ceiling first rose only by eighths. A real node with 600 clients and under 1% of a core went down to 191 subscriptions, and its lag then fell from 77 to 40 s in a minute. No state was wrong. But once it had its core back, the last client took 100 s to be current, where 60 are promised.

## Cost

A burst that keeps a node falling behind for over a minute now costs some clients their place, where all used to wait. They resume from their offsets once there is room. While demand exceeds capacity, the node is late again whenever its ceiling has risen too far.

We did not repeat the run with 45,000 clients.

## Test

`a_node_with_more_than_it_can_serve_gives_some_up_and_catches_up_with_the_rest` in `crates/serve/tests/serve/overload.rs`.

## Second reading

It was read, and not run. If the engine is busy at a quarter of its ticks, the ceiling rises by only an eighth in 10 s, so a long overload may be followed by minutes of refusals.
