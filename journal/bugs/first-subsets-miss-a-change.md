# A new client's first subsets missed a change for good

## How it showed

A client asked for two subsets before it had an offset. One request was delayed, and the client kept the rows of the early reply with the offset and handle of the late one. It missed a revocation after a stall of over 10 s,
and a `TRUNCATE` after any stall. Scripts: `engine/first-subsets-across-truncate-keep-old-rows`, `engine/slow-first-subsets-miss-a-revocation`, `promises/late-subset-reply-loses-a-change`.

## Cause

Each request's own 409 named a start, ten seconds back. A late request looked just like that of a new client, and its 409 overwrote the only thing that the earlier one had left in the client, which was the handle.

## Fix

**Tried first: only the stream names the start.** A first subset got a handle that made the stream refetch once. All three scripts passed. But after any refetch TanStack DB loads *every* row for an ordered query,
so each endless list loaded its whole table, and `tanstack.mjs` failed with "loaded too much". It is kept only for clients that send no `expired_handle`.

**Kept: two 409s.** A 409 to a request that had a handle makes Electric's client send that handle as `expired_handle` from then on, and a late 409 to a request without one does not overwrite it.
So the first 409 offers a start, and the second confirms it only if `expired_handle` is unchanged. No subset is read until it has changed, and then at the end of Postgres's log, so nodes that are far apart do not matter either.
`start.rs` has the argument.

**Then: no start is taken from another request.** A late offer used to be read at once, with the start that it found in `expired_handle`. Streams of one shape in one page share that parameter, so the start could be another stream's,
and the read changed nothing that a later offer of its own stream could see. Only a start from ten seconds back hid that. Now every read follows a 409 of its own stream, which gives the parameter a value that it has never had.
A late offer's reply has no offset, so the client keeps that of a confirmed one, and a stream that has none refetches. No delay and no other stream's 409 for a new handle can mislead this.

## What is left, and why no node can mend it

Another stream can put the parameter *back*: by a second 409 for one handle, or by clearing it when it blames a cache. Any design that answers a new client's subset without a refetch fails then:

1. Send requests A and B together, and hold B back. Let A run until its rows have been read, and hold that reply back. All that A has changed in the client is its handle and `expired_handle`.
2. Change one of A's rows, and let the other stream put `expired_handle` back.
3. Let B go. Its requests are those of a client that has sent nothing else. A 409 with a handle replaces A's before B asks again. One without a handle shows A's, but A may have been held just before its own first such 409, and run meanwhile.
4. So B is given what a lone request is given. Deliver A's reply and then B's. The stream's request is that of a lone client, with a start after the change.

The lone client must therefore refetch, which is the fix that was tried first. What is left takes two delayed messages of one stream and one of those two acts of another. The start of a request that has an `expired_handle` is still put `--subset-rewind` back,
so a second 409 must also be over 10 s late.

## Cost

A client's first subset takes one more round trip, and waits for the node to reach the end of Postgres's log. It gets a 503 while Postgres is down. A client's first stream of a shape no longer replays ten seconds.
A client that sends no `expired_handle` refetches once, and so does a stream whose offers another stream has all made late. A late request takes one more round trip, and its reply has empty headers.
The note after the dot in a 409's handle has three new forms, for which an older node answers with its own 409.

## Tests

`start::tests` runs the client's side with every order of messages. `nor_beside_other_streams_of_the_shape` has no rewind, and `known_issue_another_stream_can_put_an_earlier_expired_handle_back` shows what is left.
In `protocol/subsets.rs`: `without_one_it_is_read_at_the_head_and_the_stream_starts_before_every_reply` and `a_client_that_names_no_expired_handle_reads_again_where_its_stream_says`.

### Tests that changed

- `without_one_it_is_read_at_the_head_and_the_stream_starts_earlier` followed the single 409. The first test above replaces it, and its restart moved to `its_offset_does_not_outlast_the_incarnation_until_the_stream_has_answered`.
- In `subset-rules.mjs`, the race "2, the 409" waited for the rewind. It still runs against the engine as `overtaken`, with no wait, and the old design is now a stand-in that must lose. Race 4 also runs on a live client, with a stand-in that reads ahead.
- `without_one_it_is_read_at_the_head_and_the_stream_starts_before_every_reply` expected the late reply to repeat the start. It now expects none, and replays from the first reply's.
- The checker's client sends `expired_handle` after a first subset's 409, as Electric's does.

## Second reading

This was of the two 409s, before late offers were given one too. `Step::of` was read against the client's source, with a late 409 after an adopted offset, a `TRUNCATE` or a restore in between, and a proxy that drops `expired_handle`. Nothing broke.
By reading, another stream can also *clear* the shared `expired_handle`, when it suspects a broken cache. That is the case that is left, but without the ten seconds, and it needs a first reply that is still in flight.
The replaced tests are as strict: every old race still runs against the engine, and the old design is now a stand-in that must lose.

## Third reading

The proof holds, also now that a reply can set only the handle or only the offset: both replies have the same form, so the last replaces all that the other left. The first request of B has no time in it, so no node can refuse it for its age.
The client also drops the parameter when 250 other shapes have had a 409 since. That is the same case as clearing it.
The known issue's test is narrower because the fix is wider, and every case that it left is now required to pass. The model has no replies, so the order of a late reply and a confirmed one was only read.

## With the package

The proof rests on the parameter being shared, and was read once more against the client's source. It holds, and nothing is left for a node to try but a longer `--subset-rewind`, which does not help if the parameter is cleared.
The package knows each stream, so it sends a first subset with the `expired_handle` that a lone stream would have, and with the same one if that request is tried again. No other stream can then put it back, or make an offer late.
The story is "another stream of the shape does not change the expired handle…", in `package-subsets.mjs`.
