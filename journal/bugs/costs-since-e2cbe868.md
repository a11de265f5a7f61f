# What the fixes since `e2cbe868` cost in speed

This compares `e2cbe868` with the frozen build, `4a650dc1`. Each ran three times, in turn with the other, with its own Kestrel and no warm-up. The machine was a VM with 32 AMD EPYC cores that ran nothing else, on a busy host. Nothing was tuned.

```sh
kestrel run --profile machine --rows 10000000 --seconds 30 --writers 64 --seed 7 --keep-data FOLDER ...
# standard: --client-cores 9 --engine-cores 11
# rough: --mix dependencies,batches,filters,windows,channels --client-cores 7 --engine-cores 12
```

**No run had a wrong state or a refetch. The rough mix's worst p99 is higher:** its median rose from 226 to 274 ms, and it was higher in each pair, although the host took less from the newer build. It missed the first `latency` gate in three runs of three, against two. An idle connection takes about 400 bytes more. Other differences are within the spread, and the older build's higher medians came with a busier host.

Each cell has every run, in order. Times are in ms.

| | rough, `e2cbe868` | rough, `4a650dc1` | standard, `e2cbe868` | standard, `4a650dc1` |
|---|---|---|---|---|
| cores that the host took | 0.4, 2.0, 5.0 | 0.3, 0.3, 1.0 | 4.6, 2.2, 0.2 | 0.0, 0.0, 1.2 |
| share of the load that was reached | 1, 0.98, 0.76 | 1, 1, 0.85 | 0.85, 0.96, 1 | 1, 1, 0.93 |
| writers behind schedule | 2,736, 3,080, 9,175 | 1,999, 7,143, 7,963 | 9,372, 1,884, 90 | 31, 41, 3,260 |
| a change, median | 29, 35, 34 | 27, 23, 29 | 18, 16, 13 | 12, 12, 18 |
| p99 of the worst 10 s | 164, 226, 283 | **268, 274, 436** | 121, 229, 56 | 63, 50, 190 |
| the same for broadcasts | 241, 336, 362 | **365, 383, 481** | 262, 373, 130 | 120, 134, 215 |
| the slowest change | 610, 1,425, 1,004 | 754, 586, 1,163 | 356, 408, 215 | 191, 213, 434 |
| first syncs, p99 | 436, 436, 508 | 455, 391, **860** | 196, 226, 120 | 129, 113, 258 |
| a killed serve node | 446, 553, 383 | 358, 330, 381 | 209, 118, 86 | 72, 108, 230 |
| a killed edge | 1,499, 1,556, 1,098 | 1,319, 1,343, 1,794 | 1,663, 1,352, 1,458 | 1,401, 1,442, 1,491 |
| engine cores | 8.87, 8.20, 7.59 | 8.71, 8.28, 8.92 | 6.06, 5.89, 5.92 | 5.59, 5.52, **7.03** |
| peak memory, GiB | 9.88, 9.90, 9.62 | 9.96, 9.85, 9.70 | 6.12, 6.23, 6.01 | 5.99, 6.04, 6.01 |
| an idle connection, bytes | 2,884, 2,796, 3,058 | 3,233, 3,583, 3,058 | 2,796, 3,058, 2,884 | 3,495, 3,058, 3,320 |

All of the standard mix's runs but the last of `e2cbe868` are void under the raised limits. `unsubscribe` and a further subscription's memory were not measured, nor was the screens mix. These two mixes have no tokens, so they do not show what the fixes of permissions cost.

## Earlier runs

- At `a105ae6d`, the rough mix [ended without a verdict](kestrel-ends-without-a-verdict.md) three times. The runs of `e2cbe868` between them had a worst p99 of 375, 283 and 200 ms, on 8.45, 7.29 and 8.00 cores.
- `70886348` ran alone. The rough mix had 432 and 180 ms, on 7.69 and 8.52 cores, and the first of those reached only 0.63 of its load. The standard mix had 155 ms, on 5.80 cores.

So the two builds' p99s overlap across these runs, and the size of the cost is uncertain.

## The manual's former figures

These compared `e2cbe868`, as "now", with the release before it, by the same commands.

| rough mix | now | `2b732361` | our target |
|---|--:|--:|--:|
| A change, median | 18–20 ms | 41–46 ms | 15 ms |
| A change, p99 of the worst 10 s | 141–226 ms | 3.4–4.4 s | 100 ms |
| The slowest change | 0.5–0.9 s | 4.6–7.0 s | 2 s |
| A first sync, p99 | 242–473 ms | 1.2–4.0 s | 250 ms |
| Recovery from a killed serve node | 0.3–0.4 s | 8.7–8.9 s | 2 s |
| Recovery from a killed edge | 1.0–1.5 s | no edges | 2 s |
| Engine cores | 7.6–8.0 | 11.0–11.1 | 5 |
| Peak memory | 10.1–10.3 GiB | 6.4–6.5 GiB | 12 GiB |

| standard mix | now | `2b732361` | our target |
|---|--:|--:|--:|
| A change, median | 12–13 ms | 17–20 ms | 6 ms |
| A change, p99 of the worst 10 s | 54–91 ms | 57–81 ms | 50 ms |
| The same for a change that reaches thousands of clients | **132–287 ms** | 83–140 ms | 150 ms |
| A first sync, p99 | 116–137 ms | 122–237 ms | 50 ms |
| Recovery from a killed serve node | 0.1 s | 1.1–1.5 s | 1 s |
| Recovery from a killed edge | 0.9–1.4 s | no edges | 1 s |
| Engine cores | 5.4–6.0 | 5.4–6.2 | 3.5 |
| Peak memory | 6.0–6.2 GiB | 3.5 GiB | 12 GiB |

The engine misses several of [our targets](../../tools/benchmarks/kestrel/README.md#gates). This machine is also barely large enough for the test. Five of the standard mix's six runs were void, because the clients' own delay was too large, and so were two of the last release's in the rough mix. In the best rough run, one part of the load fell 8% short.
