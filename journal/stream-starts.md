# Where a signed stream may begin

[Signed handles](signed-handles.md) left three leaks, none of which had a test. This entry closes two of them.

## A new member saw their node's lag

A stream began at its node's position. Access by a claim or a proxy is not in the log, so that position could be from before the access, and have rows that were deleted in between.

| option | verdict |
|---|---|
| Compare the token's `iat` with commit times | Not built. It rests on two clocks and on a claim of whole seconds, and does nothing for a proxy. |
| Refuse new streams only while the node's lag is large | Not built. It shortens the leak, and a node cannot see a commit that Postgres has not sent. |
| **Ask Postgres where its WAL ends, and wait for the node to get there** | Chosen. The earlier entry turned it down because no stream could begin while Postgres is down. That is its price, and a refusal is better than a leak. |

- **The flushed end is not enough.** With `synchronous_commit = off` a delete is visible, and the member can be let in, before it is flushed. So the position is the end of what has been *inserted*.
  The test uses exactly that, with `wal_writer_delay` at 10 s, and so needs no paused process. It failed on the build before.
- **An unflushed end is never streamed by itself.** If the stream has not reached it in 15 ms, the leader commits an empty transaction. It commits the next only once the stream has passed the last, so a backlog does not grow by them.
- **A batch with no transaction waited 50 ms.** The leader now broadcasts a position that somebody waits for as soon as it has it.
- **A token waits once.** It was issued before a node first saw it, so the position of that first wait serves all its later queries. The user's record keeps it, under a hash of the token's claims. A proxy decides anew with each request, so each waits.
- **The readings are shared.** One serves all who asked before it began. The old pause of 10 ms between readings would have been added to each of a client's successive queries, so the pause is now 1 ms for each caller that shared the last reading, up to those 10 ms.

A subset that is sent with a stale or invented handle is read at the node's position without any seal. It waits too. We found that path only by listing every caller of `head`.

**It rests on there being one primary.** If a standby is promoted while the old primary still answers, the leader gives the old one's position until it learns of the promotion. Asking the saved log too would not close that, since no leader may have reached the new primary yet.

## Unsigned handles after the upgrade

A forged unsigned handle is the same bytes as a real one, so whatever it shows, it shows to anybody who may have that query today.

| option | verdict |
|---|---|
| Refuse them all | Not built. Every client of a proxy would download everything again, though most shapes do not change while a cluster restarts. |
| Send only the net change since the offset | Not built. A delete still names its row's key, which can be an email address. |
| Accept one if the shape has had only inserts since its offset | Built in `59f5dbbf`, and [taken out](signed-handles.md#a-refetch-for-unsigned-handles-lost). Every earlier state is then a subset of the present one, but too many clients refetch. |

## Row-level security without event triggers

Only the monitor noticed it, once a second. It is now one more part of what the check of the catalog compares, so it takes effect before any later change is passed on. The part exists only while row-level security is on, and the upgrade to schema 33 adds it to the stored baselines.
Where the engine can have neither event triggers nor notices, switching it on or off now makes every client refetch, as any migration does there.

## Second reading

A model that had not written it listed every caller of `sealed` and of `head`. It found two leaks, and saw the test of each fail.

| guess | outcome |
|---|---|
| The wait also ends when the epoch does, and a subscription of an ended epoch gives its beginning as its head. | **True.** The 409 that offers a start to a client of only changes was then signed for the whole of the old epoch, which a lagging node would honour. The two places that seal without reading now check the epoch. |
| Growing a window seals the larger one at the smaller one's offset, with no wait. | **True, and a leak if the limit is a permission.** A user who had only the shape with `limit = 1`, and was then given one with `limit = 3`, could read its past. A named shape's own window no longer grows, and a narrowed query is signed with another key. A proxy decides for itself whether to pass `grows_from` on. |
| A request shares a reading of the head that began before it. | False, by reading: a caller takes the number of the next reading, on the node and on the leader. |
| A token's remembered position serves a newer token, or another history. | False, by reading: it is kept under all the claims and the history. |
| First rows in a channel, subsets or edges skip the wait. | False, by reading. |

## No design closes the unsigned handles' leak without a refetch

Take a client that the release left at offset X with a row R, which was then deleted. It must not refetch, so the answer to its handle and X must name R's key, which is the only way in which Electric's protocol removes a row.
A newcomer who may have the same query can send the same bytes: the handle has no secret, and the release recorded no clients. So the newcomer learns R's key.

That proves only that the keys of deleted rows must leak. Today their values leak too, if they were written after X, and so do overwritten values. Answering an unsigned handle with the net change up to the present would leave just the keys. It needs a catch-up that nets across pages, and is not built.
