# One user's leaps exhausted a node's memory

A model's review of the core at `a105ae6d` found this. Its script is `engine/one-users-leaps-exhaust-memory`.

## How it showed

A first sync outlasted its token while 7 MB of its rows changed. A hundred requests for its changes then took 1.6 GB, where they took 10 MB with no gap between the tokens. A user may have 1,000 open.

## Cause

Each request built its own [net change](slow-first-sync-lapses-for-ever.md), of up to 16 MiB, and kept it until its response had been read. `Crossings` counted only the readings that no request held. The table of changed rows, which every resume across a lapse has, was not counted either.

## Fix

A reading that grows beyond 64 KiB first reserves the most that it could need, from 320 MiB for the node and 128 MiB for its user (`CrossingMemory`). It waits for 5 s, and then gets a 503. A finished leap is counted at its own size until a response or a channel has dropped its events. A reservation needs twice its size free, so leaps leave room for plain resumes. A response whose client takes nothing of its leap for `--page-timeout` is ended.

## Cost

A node works out at most five large leaps at once, and one for each user. Several users who do not read theirs can delay others' large leaps until those responses are ended.

## Tests

`one_user_holds_few_large_net_changes_at_once`, in [`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs). The node's bound has a unit test in `crossing_memory.rs`.

## Second reading

One user's four leaps over 7 MB of changed rows on one channel all arrived, three times over, so a channel gives their memory back. Eight users who never read their channels kept another's leap waiting for 17 s, with three 503s. Users who keep doing so could delay it for longer.
