# An on-demand client missed a row that an update moved into its subset

## How it showed

Without `replica: 'full'`, a task that was moved into project 7 never appeared in TanStack DB's query for that project. Script: `operations/tanstack-on-demand-misses-a-row-that-moves-in`.

## Cause

The update had only the changed columns, and the client had never loaded the row. TanStack DB drops an update of a row that it lacks unless its own options say `replica: 'full'`, so sending more columns would not help.

## Fix

A subset's reply adds `-upserts` to the handle of a client with `log=changes_only` and the default replica. Every update is then sent to it as an insert of the whole row, over HTTP and on a channel.
A refusal would have stopped every such application, including those that work. A client that follows changes and loads no subset is not affected.

**No stream can both do that and never insert a key that the client holds.** Take two clients at one offset, each of which has loaded the subset `project = 7`. One has also loaded `project = 6`. A task moves from 6 to 7.

- The client that lacks it needs an `insert`, since TanStack DB drops anything else. For the other, that is an insert of a held key. A `delete` first would be a delete of an absent key for the one, and the same key twice in a transaction for both.
- So a node must tell them apart, and cannot. A client keeps only the handle and offset of its last reply. If both subsets were asked for together and `project = 7` came last, the two streams make the same request.
  Not even a list of subsets would do, since which rows a client holds also depends on each `limit`, and on the changes since.

An application that needs updates to stay updates sets `replica: 'full'`.

## Cost

Such a client is sent whole rows, and no longer sees the operation `update`. Its handle changes at its first subset, so its shape joins its channel again. An older node cannot read such a handle, so the client refetches whenever it passes from a new node to an old one.

## Tests

`after_a_subset_an_update_comes_as_the_whole_row`, in `protocol/subsets.rs`, and `a_node_that_knows_no_upserts_cannot_read_a_handle_that_takes_them`, in `handle.rs`.

### Tests that changed

- The checker requires an insert in place of each update for such a client, and still compares the whole row. `a_subset_must_be_the_answer_at_the_position_that_it_names` sends one.
- Two tests in `protocol/subsets.rs` expect the handle that a subset gives back to have the new ending.

## Second reading

Upserts on a channel work, and now have a test. By reading, TanStack DB turns an insert of a key that it has synced into an update, and so does its persistence for rows that it has loaded from disk.
A client of your own that loads subsets must accept an insert of a key that it holds. It had to before, after a subset that was read ahead. The checker still compares each whole row, and refuses an insert that no commit caused.
A third reader checked the proof against TanStack DB's source, and found no way round it.

## Mixed builds

The ending was first the note `.upserts`. By reading, `6a90f99` ignores all after a dot and answers with the plain handle. After one request to such a node, even new nodes sent the client partial updates, until its next subset.
That was a wrong answer, so the ending no longer has a dot. The old build fails to decode it, and gives a 409. The test repeats that build's decoding, and no old binary was run.
