# A long resume after a lapse never ends

A model's review of the serve nodes at `ccd6d130` found this. Its script is [`serving/long-resume-after-a-lapse-never-ends`](../../tests/known-issues/serving/long-resume-after-a-lapse-never-ends.mjs), which passes at `37179653`.

## How it showed

A client came back after its token had expired, to a search whose history took 12 s to read. Its tokens lasted 3 s. Each request took 13 s and got a 401, so it never had a page or a refetch. A client whose tokens had no gap resumed page by page.

## Cause

[The check of a lapse](returning-member-is-sent-what-was-deleted-meanwhile.md#fix) reads up to the head within one request, and keeps no progress. Its only bound counts the client's own changes. By the time that it ends, the token has expired.

Open.
