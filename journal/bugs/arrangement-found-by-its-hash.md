# An arrangement was found by its hash alone

## How it showed

It was suspected from reading, and has no script. An arrangement's id has 64 bits, and a client can vary a key without end through a jsonb path. Two keys with one id can be found in minutes. The second plan would then have read the groups of the first, even in another table.

## Cause

Planning asked only whether the catalog had the id.

## Fix

`Catalog::start_of` compares the definitions. The ingester refuses an arrangement whose id is taken, and a subscription ends if its arrangement is replaced. Fills share a read by the definition.

The other hashes were read too, and need no change:

| hash | why it is safe |
|---|---|
| A view's name, and a subscription's | Each is 128 bits of BLAKE3 over an unambiguous encoding of all that it stands for. Reaching another user's takes a second preimage. |
| The query, version and paths in a handle | They are compared with those of the shape that the same request names, so a collision that a client makes harms only that client. |
| The query in `deleted_shapes` | A collision causes a refetch. |
| The dictionaries of kept shapes | Any dictionary gives the same shape back. |
| Users and shapes in quotas | The hash has a random key. |

## Cost

None.

## Tests

`an_arrangement_is_not_taken_for_another_that_has_its_id` in `sv-query`.

## Second reading

I read the change in the catalog, the ingester and the fills, and found no way to reach an arrangement by its id alone. I did not make a real collision. Nothing was changed.
