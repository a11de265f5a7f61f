# A store node was given up on when another took its address

## How it showed

It was a suspicion from reading, and the test confirms it. If the other copy of a shard was away too, its clients refetched at once, and not after `--peer-patience`. No answer was wrong.

## Cause

A store that comes back with an empty disk has a new id at its old address, so the roster forgot a silent node as soon as any other announced that address. But Kubernetes and DHCP also hand an address to another node.

## Fix

A store is forgotten early only for another store that has never been known at another address.

A store that this node first meets at the address still counts, since that is exactly what an emptied disk looks like. Waiting for it too would hold up the refetch after the loss of both disks for `--peer-patience`.

## Cost

None.

## Tests

`cluster`: `only_a_new_store_at_its_address_shows_that_a_node_has_lost_its_disk`.

## Second reading

The test fails without the fix. The fix only ever waits longer, and never beyond `--peer-patience`, so reading found no new way to a wrong answer or a stall.
