# A second reading since `18539c38`

A model that wrote none of this code read the last speed work as it landed, and tried the parts that only their authors had tried. It wrote the fixes below, and **nobody else has read those.** The machine's load was 70 to 340, so no promise about time was judged.

## What was found

| bug | found by | harm |
|---|---|---|
| [An outrun aggregate lost a page](bugs/outrun-aggregate-loses-a-page.md) | reading | Its totals were wrong for good. |
| [A poll outlasted its token behind an edge](bugs/poll-outlasts-its-token-behind-an-edge.md) | the script of handovers | It got rows from up to 10 s after the expiry. |
| [A clock that was ahead before a lapse](bugs/unwatched-clock-reveals-a-lapse.md) | reading | It revealed the whole lapse. |

The same work closed the two leaks that were listed without a proof, of [the clock](bugs/unwatched-clock-reveals-a-lapse.md) and of [policies](bugs/policy-changes-with-no-trigger.md), and listed [a backdated token's](bugs/backdated-token-vouches-for-its-past.md).

**The reading missed one bug.** It passed the small deflater of `e3a12087`, whose stream was valid, but whose blocks referred back across a flush marker. Kestrel showed that, and it was reverted. The reading also passed the hot row's change the first time, and saw the lost page only on a second look at what could be cancelled.

## What was read

| subject | commits | verdict |
|---|---|---|
| First keys by position, the store's schedule, withdrawn reads, traces and shared moves | `a5436e14` to `50851c95` | No fault. The traces see every key of a batch, and are trusted only up to the writer's frontier. |
| Balancing and the order of takeovers | `b4edfada`, `dd6a8126`, `daae0b48` | They change only when a conversation moves. |
| Hot rows, one message for a batch, and a proxy's polls | `e8e7a99a` to `fb03ce87` | The lost page. |
| Deferred notes, the shared inflater and an aggregate's inputs | `8d76fd8a`, `d212ae92` | No fault. |
| Absences, listings, SCRAM and the store's gathering | `ac4b8c5b` to `e32d6dc9` | No fault. A shape that leaps keeps what was missed in its feed, but every later step drops that. |
| The number of workers, and Kestrel's handles and balancer | `1eb2ae8e`, `844ab2b3` | No fault. |
| The allocator of a single process | `66a5c51a` | It changes no answer. |
| The last check's five fixes | | No fault. All were read, and only that for a withdrawn shape was also tried, by the script of handovers. |

## Tests that were changed

| test | verdict |
|---|---|
| Those that `621c3c43` restored | It only adds cases and bounds. `locked_tables_do_not_delay_the_others` has two bounds of 10 s on a real clock. |
| Shedding by lag | `a_node_that_is_a_second_late_refuses_nobody` has the lost case again, on a paused clock. All of 300 first syncs must be answered while the node is 1 to 2 s late. |
| The upgrade tests, in `daee2695` | Their limits and assertions are the same. They no longer start serve nodes beside the stores, and one first page may be asked for again. |
| Scans, in `83b8e819` | As strict. Its pattern matches the statement of a read. |
| A lost publication, in `efcf9080` | As strict. It opens sessions until one reaches the present, as ingest does. |
| Lenses against the engine, in `e32d6dc9` | The old run keeps its seeds, and a second has absences. |
| The order of takeovers, in `daae0b48` | Stricter. |
| The wrong clock's tests, which this reader changed | They now ask again after a 503. The expected failure had one skew of 30 s, and its replacement has an hour in each direction. |

## What only its author had tried

- **`sharedview top`** was only read. Over HTTP it needs the secret, and over NATS the cluster's subjects. A label keeps only words, symbols and parameters, and no reply has a field for a row. A user can put words of their own choice in a label, and those are cut to one line.
- **The stores' scratch file** grew to 0.6 MB in the record, with `--row-cache-bytes 1MiB`. In another run each store's was overwritten three times. The stores went out of service for a second or so, and no state was wrong.
- **TLS** was on for clients, peers and NATS through seven faults, with no flag. A first run was void, since HAProxy's own health check was misconfigured.
- **Another user's rows after a swap of tokens** were no leak. A worker refuses a shape whose token has changed users. But an edge that hands a channel over opens a shape that has had no frame with its latest token, which the client itself sent. The script now allows that only for a shape's very first frame. It met that case 280 times in eight runs, and no other. The protocol now says so.

## The record

| build | runs | faults | states compared | flags |
|---|--:|--:|--:|---|
| `18539c38`, with TLS or a damaged scratch file | 2 | 7 | 63,000 | the alarms of the damaged stores |
| three builds on the way | 6 | 30 | 249,000 | see below |
| `5eaeb50e` with the fix for polls | 3 | 29 | 324,000 | one right 409, for an offset from before a migration |

No state was wrong, and no write was lost. The builds on the way had three kinds of flag:

- Four queries turned to `loading` while stores were wiped, which is a known issue.
- One client was still behind a minute after the start, in a run whose checker stalled for 83 s.
- **One first sync seemed to begin a second or so before its token was issued, and that is not explained.** The stores had been wiped, and the checker stalled for 64 s in that run. It dates a page by the latest `add` with that id, so a page from an abandoned socket would look like this. It now prints the socket and the times. A run with seven wipes, and the last three, did not show it again.
