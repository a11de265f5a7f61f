# Formats that can grow

## The problem

Every message was postcard, which writes values with no names and no lengths. One new field in a column meant a new version of the log, of the
calls and of the disk, and so empty disks and a new stream. Ranges, windows and streamed transactions will all add fields. Four were added to
the catalog and the log on the day that this was written.

## Options

| | |
|---|---|
| Postcard with a tail of optional fields, or the `postbag` crate | A reader can skip a field, but not keep it. An old leader saves the catalog again, and an old store saves it every second, so both would strip what a newer build wrote. Read, not built. |
| Protocol Buffers, or `minicbor` with numbered fields | Compact, but every type needs a second description or a number on each field, and a field that is forgotten there is silently not sent. Not built. |
| **MessagePack with names** (`afda757`) | Every struct that derives `Serialize` can grow with no further work, and serde's `flatten` keeps what is unknown. The names cost bytes and time for each struct. |

The cost of names is avoided where it would matter: the long lists (transactions, items, groups, history records) stay postcard inside one byte string.
Their items are frozen in return. A batch shows how to extend one, with its list of catalogs beside the list of transactions.

A field that must be understood has a name that starts with `!`, much as a PNG chunk's case says whether it is critical. The alternative was a list of required
features in each message's header. The writer would have had to work that out from everything nested inside, and could have forgotten to.

## Numbers

The best of 400 timings of each, in µs, twice, with the same result to within 3%. Rows are about 200 bytes.

| | bytes before, after | encode before, after | decode before, after |
|---|--:|--:|--:|
| a batch of 250 transactions | 49,367, 49,454 | 143, 143 | 54, 50 |
| a batch of one | 266, 338 | 0.8, 0.8 | 0.3, 0.8 |
| a page of 5,000 rows | 1,051,662, 1,051,693 | 170, **216** | 270, 274 |
| a read of 10,000 groups | 190,025, 190,140 | 178, 148 | 330, 277 |
| a read of one | 43, 155 | 0.2, 0.3 | 0.1, 0.5 |

A page is copied once more, which adds 46 µs to the milliseconds that it takes to read. Groups became faster because a key is now one byte string, and not a list
of numbers. The blocks of history have not changed. The header of a broadcast grew by some hundreds of bytes, which was not timed.

## What went wrong

- **The encoding was the easy half.** The log treated a payload that did not parse as missing. A catalog with an unknown variant would have looked lost, and an
  old ingester would have begun a new epoch. Batches would have looked like a hole, and every client would have refetched. Each of those paths now tells
  "unsupported" from "damaged", and `crates/log/tests/log/upgrade.rs` has a test for each.
- The store's saved record grew from under 2 KB to 6.5 KB, most of it 256 named shard ranges. Two tests of disk space noticed. The ranges are now packed and the record is compressed.
- With names, most of a message's bytes are not values, so a fuzzer that damages bytes seldom gets past the decoder. One that changes a single value found an overflow in
  `History::export` on its first run.
- `Duration` and `Range` refuse unknown fields, so they can never grow. The golden test leaves them out.

No two builds have run in one cluster yet. The tests stand in for the other build with recorded bytes, and with fields added to them.
