# A serve node that lacked some shards stalled, and looked healthy

## How it showed

A model's check of clients' records under faults found it at `e2cbe868`. Its script is `record/serve-node-that-lacks-some-shards-stalls-and-looks-healthy`.

A serve node reached only its own zone's store node. Its clients with moves got nothing for the 40 s watched, and no node failed its check.

## Cause

A call had only one way to go, and health was content if any one store node answered.

## Fix

When a connection fails to a node that still announces itself, the caller looks for a third node that reaches it. It then connects through that one, by HTTP/2's `CONNECT`, until the direct link works again. That serves every pair of roles. Cutting a serve node from all store nodes cost 1.1 s, and so did cutting those from the leader. Cutting an edge from all serve nodes cost 6.1 s. Each is one run.

A shard with no working copy, even by a detour, is an [obstacle](unreachable-leader-stalls-everybody-and-all-look-healthy.md).

We rejected passing on calls instead of bytes. The third node would have held large replies outside any bound, and would have had to pass on charges.

## What failed on the way

The tests' proxy first knew a caller by the id in its handshake, and so cut the detour too. It now asks which process has the socket. It first read the list of all sockets for that, and on busy cores healthy connections timed out too. It now asks the kernel for the one socket.

## Cost

A detour's bytes cross two links, and health warns of it. Calls that are under way stay on it after the link has healed, and an edge's session is one such call. A node of the last release cannot be the third.

## Test

In `crates/cluster/tests/cluster`: `calls_go_through_a_third_node_for_as_long_as_their_link_is_broken` and `a_shard_is_lacking_only_if_no_holder_that_announces_itself_answers`. On real nodes: `rows_go_round_the_broken_links_on_their_way`. The fault campaign's `Awkward link` cuts one link between each pair of roles.

## Second reading

Pausing the node that carried a detour cost 2.9 s, and killing the next one 0.3 s, in one run.
