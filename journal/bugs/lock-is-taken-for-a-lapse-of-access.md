# A lock is taken for a lapse of access

A model's review of the serve nodes at `ccd6d130` found this. Its script is `serving/lock-is-taken-for-a-lapse-of-access`.

## How it showed

A client polled without a pause, with tokens of 6 s that overlapped. A locked table held its shape up for 24 s, while one of its rows kept changing. It then got a 409 `access_lapsed`. A client with one long token resumed.

## Cause

The handle says [until when its stream has shown a token](returning-member-is-sent-what-was-deleted-meanwhile.md#fix), and only a 200 brings a new handle. A poll that is held up ends with a 401 or a 503, so the tokens that it showed are forgotten.

## Fix

Each node remembers the latest unbroken run of tokens that a stream has shown it, before it admits the request. So it does not matter why a request fails. An empty 200 with a new handle was not built, since a long poll's 200 says that the client is up to date.

## Cost

A few megabytes, for up to 131,072 streams. A node that has restarted, or that a balancer showed only some of the tokens, can still order the refetch.

## Test

`tokens_count_though_their_requests_get_nowhere`, in [`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs).

## Second reading

A second model read the change, ran its test but no script of its own, and found nothing.
