# A long resume after a lapse never ends

A model's review of the serve nodes at `ccd6d130` found this. Its script is `serving/long-resume-after-a-lapse-never-ends`, which passes at `37179653`.

## How it showed

A client came back after its token had expired, to a search whose history took 12 s to read. Its tokens lasted 3 s. Each request took 13 s and got a 401, so it never had a page or a refetch. A client whose tokens had no gap resumed page by page.

## Cause

[The check of a lapse](returning-member-is-sent-what-was-deleted-meanwhile.md#fix) reads up to the head within one request, and keeps no progress. Its only bound counts the client's own changes. By the time that it ends, the token has expired.

## Fix

The node keeps the reading, finished or not, however its request ends, and the stream's next request goes on with it. The reading also stops at the lapse's end. Its bound now counts only the rows that changed within the lapse.

A limit on its time was not built. It would refetch clients to whom nothing would leak.

## Cost

Up to 64 MiB of readings. Behind a balancer each node may do the reading once. The client may get one 401 first.

## Test

`a_resume_after_a_lapse_keeps_its_progress_from_token_to_token`, in [`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs).

## Second reading

A second model read the change, ran its test but no script of its own, and found nothing.
