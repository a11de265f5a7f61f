# A lockdown that was lifted revealed the meantime

A model's review of the operator's tools at `abec9e5b` found this. Its script is `operator/lifted-lockdown-reveals-the-meantime`.

## How it showed

A user was shut out by `ALTER POLICY`, or by a `require` in the file of shapes, and the change was later undone. They resumed with their old handle, and were sent a row that had existed only while they got a 503 or a 403. Removing a shape and bringing it back did the same, and so did changing its filter and changing it back.

## Cause

A definition and its policies were judged only when a request came. A handle depended on the query alone, and that was again what it had been.

## Fix

The catalog keeps [the position at which each shape's definition, and each premise of an imported shape, last changed](../../crates/model/src/access_starts.rs). The latest of those, among the shapes that a query reads, goes into the key that signs its handles. So an earlier handle is unknown, and its client refetches. The position is zero until something changes, and then leaves the key alone, so the handles of `abec9e5b` stay valid.

- A version of the file has a hash of each definition. A deploy that keeps no directory knows nothing of earlier files, and its unchanged shapes are recognised by that. The hash leaves out `max_requests` and `relations`, since a related shape has a position of its own.
- Row-level security refuses a shape with no claim, so switching it off again gives those shapes a new position too. We found that case by looking for the same mistake.
- A node answers 503 for a changed shape until the log has its file. It would otherwise accept the old handles meanwhile.
- The position is also in the name by which open streams are ended. An edge that was cut off for the whole lockdown therefore ends them too.
- A premise that was in doubt, and turns out to have its old hash, causes no refetch, as when a function was only reformatted. One that changed twice before the leader could hash it does, since nobody knows what it meant in between.

| option, none of them built | why not |
|---|---|
| Send the position to the worker, which refuses earlier offsets | It was the first plan. It changes the packed messages between edges and serve nodes, so all nodes would have to stop for the upgrade. |
| Sign with the file in which the shape last changed | Going back to the same file gives the same key, and a deploy with no directory changes every shape's. |
| Keep one position for each name and hash | One pool's lockdown would make another pool's clients refetch. |
| Treat the time as a lapse, and refetch only if a row changed twice | The manual already says that a changed shape's clients refetch. |

## Cost

- Every client of a changed shape refetches, also after a `require` that they meet, and after an import that changes only `policies`.
- A version that `abec9e5b` logged has no hashes. If the next deploy has no directory and no `pool`, all its shapes count as changed, once.
- The catalog has about 60 bytes more for each premise.

## What is left

- A policy that is changed and put back before the leader looks, as while it is down or behind, is not seen. Postgres keeps no history of its catalog, and the user was never refused.
- Two files with no `pool`, no common directory and no shape in common count as those of different nodes. So the second shuts nobody out of the first's shapes.

## Tests

[`lockdowns.rs`](../../crates/sharedview/tests/protocol/lockdowns.rs) has a single process with a restart, a cluster with an edge and deploys that keep no directory, a policy, and row-level security that is switched on and off. Each also requires that an unchanged shape resumes.
