# A large restore gave clients a 400 for ever

A model's review of the known issues at `e2cbe868` found this. Its script is `admitted/large-restore-gives-a-permanent-400`.

## How it showed

A restore with RAM undid 1.1 GiB of WAL. Electric's client then got a 400 for every long poll, and kept the undone rows.

## Cause

`Front::reach` took an offset more than 1 GiB past the end of the log for a mistake.

## Fix

Any offset past the end gets a 409, with the reason `restored`. Only one of 2⁶³ or more, which no node can have given out, still gets a 400.

## Cost

A program that makes up its offsets refetches, and is no longer told that they are wrong.

## Tests

`an_offset_however_far_beyond_the_log_is_a_refetch_unless_no_log_has_it`, in `end_to_end/restarts.rs`. It replaces a test that demanded the 400 at 2 GiB.

## Second reading

Another model read the change and found nothing. The new test is as strict: it keeps the 409 at 512 MiB and a case of the 400, and the 400 that it drops was the bug.
