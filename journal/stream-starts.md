# Where a signed stream may begin

[Signed handles](signed-handles.md) left three leaks, none of which had a test. This entry closes them.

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
| **Accept one if the shape has had only inserts since its offset** | Chosen. Every earlier state is then a subset of the present one. |

The node first passes Postgres's position, and then reads the changes once to check them and once to send them. A forger can still learn *when* the shape last lost or changed a row, but nothing of that row.

## Row-level security without event triggers

Only the monitor noticed it, once a second. It is now one more part of what the check of the catalog compares, so it takes effect before any later change is passed on. The part exists only while row-level security is on, and the upgrade to schema 33 adds it to the stored baselines.
Where the engine can have neither event triggers nor notices, switching it on or off now makes every client refetch, as any migration does there.

## Tests that changed

`a_proxys_clients_go_on_and_those_with_a_token_refetch_once` gained three shapes, with a delete, an update and an insert. Its first proxied shape now leaves out the column that the test keeps updating.
