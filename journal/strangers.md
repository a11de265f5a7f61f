# What a stranger, a slow reader or one user can take from a node

A review of `6afde86` could read nobody else's rows, but could take a node's memory, its connections and its first syncs.
The tests in `crates/sharedview/tests/protocol/attacks` were run against that commit's binary, and each attack succeeded there. Figures are from release builds
on a machine with more work than cores, and are single runs unless they give a range. Only the chosen designs were built. The others
were rejected on paper, for the reasons given.

## Memory before authentication

| what each of 60 connections sent | KiB a connection, before | after |
|---|--:|--:|
| 128 streams with an unknown key id and 2,300 one-byte headers | 22,367 | 72 |
| 128 streams with an unknown key id and 1,000 `params` | 9,621 | 49 |
| 128 streams of `/metrics`, with a window of one byte | 1,044 | 121 |
| A header block that never ends | 229 | 24 |
| An HTTP/1 request that never ends | 109 | 112 |
| One header of 93,000 bytes, Huffman-coded (200 connections, and after in a debug build) | 241 | 204 |

- *Bound the requests that wait for keys.* That is done too, but it mends only the first two rows.
- *Lower HTTP/2's limits until the connection authenticates.* The library fixes them at the handshake, and a proxy needs 128 streams with long URLs.
- *Count real allocations for each task.* It is exact, but needs an allocator of our own, with `unsafe`, on every hot path.
- **Hand the library one frame at a time, and charge for what was read.** The library decodes every frame that it can read before it gives us the first
  request, so the only place to stop it is beneath it. A header block is held back until it is whole, since its decoded form is what is large.

I first charged twice the bytes read. The last row then measured 289 KiB, over the bound and worse than before: Huffman coding expands by 8/5, the coded form stays
in memory beside it, and we copied `If-None-Match` as well. And responses were first charged by their length, which gave 251 KiB for the third row.
They are now charged twice that, for the spare room in their buffers.

## Whom to close

A limit on the *number* of anonymous connections would hit a load generator that opens 15,000 sockets before it sends on any, or a failover with that many TLS handshakes
under way. So the limit is in bytes, a silent socket costs none, and descriptors are taken back only when they run out. Closing the *largest* first sounds
better than the oldest, but an attacker who stays just smaller than an honest HTTP/2 connection would then have every honest one closed.

| | before | after |
|---|--:|--:|
| A user's request, while 4,000 sockets send `OPTIONS` and reconnect, with `--max-connections 2000` | 503, 10 times in 10 | 200, in 246–336 ms |
| Descriptors taken by 1,000 silent sockets on the peer port | 1,000 | at most 256 |
| 15,000 live streams opened at once from one address (three runs) | 432–512 ms | 466–485 ms |
| Memory for each of those | 2,635 bytes | 3,010 bytes |

The last row is the price, though it also holds whatever other commits added between the two builds. One token could fill a node as well as a stranger, so a user's
connections are counted too. One too many is still answered and then closed, because a load balancer shares its connections among users.

## Slow readers

Three users with 100 requests each held all of `--first-sync-bytes`.

- *A share for each user* fails against many accounts, and does nothing behind a proxy, where there are no users.
- *A short deadline*, or cutting off the oldest page when others wait, means that a phone on a poor network never finishes a page.
- **Drop the rows and read them again.** A page is a pure function of its position and cursor, so a slow client needs no memory to keep its place.
  It happens only when somebody is waiting, and only to a client that has kept its rows for a second. Each user has one request in the queue, and the deadline can be long.

| a bystander's first page, five tries, which takes 15 ms alone | before | after | pages dropped | peak memory, before and after |
|---|--:|--:|--:|--:|
| 3 users, 300 slow readers | 503 after 5 s | 10–195 ms | 300 | 520 and 538 MiB |
| 30 more users, 3,300 slow readers | 503 after 5 s | 75–261 ms | 2,437 | 520 and 1,354 MiB |

The last figure is a cost. Those 3,000 readers used to be refused. Now they are served, and each holds about 270 KiB of encoded text and buffers, as a slow reader of changes
always has. That is bounded by the limits on connections and requests, and not by `--first-sync-bytes`.

## Guessing the secret

Delaying a refusal does not slow a guesser, who hangs up when the answer is not prompt. Refusing an address after some failures lets one stranger lock out a whole load
balancer. So the wait comes before the check, for right and wrong alike, and a connection that has shown the secret is exempt. It is weak against many connections.
The real defence is that short secrets are refused.

## The peer secret

It defaulted to the HTTP secret, which every proxy knows. Requiring a new flag would have broken the promise that `--database-url`, `--secret` and `--nats` are enough.
A secret that the nodes generate and share through NATS would admit anyone who can start a node with a proxy's secret on an open NATS, and would have to survive the loss of
NATS's disks. So without `--peer-secret`, the key comes from the secret and the database's URL, with a warning: whoever has that URL can read the rows anyway. A node
that has neither refuses to start.

## Who picks the rows that are read

With `my_tasks AND label_id = $2`, the planner preferred the equality, so the client chose which groups were filled. Constants now carry their origin through the binder,
and a path from a claim outranks any cost. In the test, ten labels filled 11 groups with all 20,001 rows, and now fill 2 groups of one row. The price is that
`org_id = $1 AND project_id = $2` reads the whole organisation. Shapes with no `request` parameter keep their plans. The same origin tells the binder that a string claim is not an array.

Where no claim gives a path there is a budget. Counting the rows in a page would miss nearly everything, since one page can fill a group of gigabytes, so the store
reports what a read made it fill. Counting time would need no such report, but would punish every user when Postgres is slow. A read runs in a task of its own, or
hanging up would make it free.

## How far back a token reads

An offset cannot carry a signed time, because SSE clients write their own, and a handle cannot, because it must not change. So each node notes its position 32 times in each period, and
saves the notes. A node with no notes refuses more, never less. It is off by default, since it turns every long absence into a refetch.
