# A refetch that is not a download

## The problem

Under load the history lasts minutes, so a phone that slept downloads everything again, although about 1% of its rows have changed. The target was under 5% of the bytes. [The protocol](../docs/protocol.md#comparing-rows) has the result.

## Options

A row takes about 40 bytes with gzip, so 5% is two bytes a row. Only the last was built, and the others' figures are arithmetic.

| way | bytes a row | verdict |
|---|--:|---|
| A hash for each range of keys, as the design had it | 3.5 at best, with three rows to a range | Changes are scattered, so ranges must be tiny. A first sync is not in the order of its keys either. |
| A tree of such ranges | under 2 | The node reads all the rows again for each level, or remembers them. |
| A Bloom filter from the client | over 1.2 | It finds no deleted row, and a false positive is a stale row. |
| **An invertible Bloom lookup table from the node** | 0.5 | It costs only what differs, needs no order, and adds up over pages. The node reads the rows twice. |

The hash is keyed afresh each time, since other users write the rows. Two rows pass for one with a chance of 2⁻⁶⁴. HalfSipHash needs only JavaScript's 32-bit arithmetic. Our two implementations agree with each other. On one input the client's also agreed with a third, which with 2 and 4 rounds gives the reference's first test vector.

The core is given one page with all the rows, so none of its rules changed.

## Figures

`test/live/comparison.test.ts`, with `ROWS=100000` and five columns, against one debug node on loopback, on a busy machine. The bytes are those of both directions, with headers. The table then had three parts.

| rows changed | bytes | of a download | ms |
|---|--:|--:|--:|
| A plain download | 4,060,000 | | 1,400 to 1,700 |
| Four | 57,000 | 1.4% | 670 |
| 1%, in three runs | 107,000 | 2.6% | 1,100 to 1,300 |
| 1%, in a run whose first table could not be emptied | 412,000 | 10.1% | 1,500 |
| 7% | 752,000 | 18.5% | 1,400 |

With 3,000 rows and 1% changed it took 8.7%, since the requests and a new channel cost about 7 KB whatever the size. The test began at that size and failed, and now has 20,000 rows.

Thirty further refetches did not repeat the failed table, so its cause is not known. With three parts, two of 2,000 hashes share all their cells once in 1,300 tables. With four, which it now has, that is once in 500,000.

**A slow read costs more bytes,** because a response ends after 3 s or 512 pages, and each has a whole table. With 1% changed, one release node of `9b766a89` took 2.6% at 100,000 rows (twice), 2.5% at 400,000, and 3.9% at a million, where it sent two tables.
The test's own cluster, with debug nodes and pages of 2,000 bytes, sent nine at 100,000 rows. It missed the target in three runs of three, with 5.0 to 5.1%.

**What it costs.** The store is read twice, or three times if the first table is too small, and a fleet that refetches at once does that together. It is still cheaper than encoding and compressing the rows. With 100,000 rows and 1% changed, one release node took 150 to 180 ms of processor time in four comparisons, and 220 to 240 ms in three downloads. A fleet has not been measured. The client's part is 1.4 KB with gzip, which took the core to 20.3 KB, so the stores bring it, and a client without one must ask for it.

A table that can be extended would save the first one's bytes when it is too small. Over about 3 million rows the largest table holds under 1.5%.

## When the engine refuses

At first any failure led to a plain download, and the old rows were forgotten once the client's 2 s of patience had withdrawn them. But a fleet that refetches at once is just what gets a 503 or a 429.
So the copy of the rows now lasts until the query is on the channel again. A first request that gets a `Retry-After` or a 409 goes back to the core, which shows the error and tries again. A later one is repeated up to four times, since starting again could spend a user's quota for ever.
Any other failure still leads to a download, since a gateway may refuse every POST.

The guess that a lost slot would show this was wrong for one node and one client, which was refused nothing. With 100,000 rows of seven columns, the slot dropped, 0.5% or 1% of the rows changed, and once another 0.5% hidden, three refetches took 2.6% to 3.8% of the bytes before the change, and 2.1% to 2.7% after it.
All had Postgres's rows. The difference is not the change's: twice the node sent its table in two responses, probably since it was busy for over 3 s. Only the test's injected refusals show the gain.
