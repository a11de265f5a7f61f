# A read whose client had hung up counted towards no limit

## How it showed

`access/abandoned-requests-escape-every-limit`. One user asked for subsets and hung up in a loop. The node grew by gigabytes, and other users' first syncs waited behind those reads.

## Cause

The request held the user's turn and the page's share of `--first-sync-bytes`, and gave them back when it was dropped. The engine went on with the read.

## Fix

A task of its own holds both until the engine has answered. A user therefore has at most 16 reads of pages under way, whether or not anybody waits for them.

## Cost

One task for each page. A user who hangs up waits for their own abandoned reads.

## Tests

`attacks::hoarding::a_read_keeps_its_users_turn_after_its_client_has_hung_up`.

## Second reading

An abandoned catch-up holds no turn, so one user abandoned 5,000, each from another offset. They shared 151 reads, the node grew by 29 MiB, and another user's resume took 32 ms. Nothing broke.
