# Many shapes that scan fell behind in silence (partly fixed)

## How it showed

2,000 scans fell 98 s behind a load of 10 s, while health said 200 (`late/many-scans-fall-behind`).

## Cause

Each is tested against every change, on the engine's one thread, and none was refused or cut loose. The script asks for 20 million tests a second.

## Fix

`serve/src/scan_limit.rs` counts the engine's turns. If scans have had most of them for a second, in which the engine was never idle, it looks for scans that are that far behind. If a table has over 64, it ends seven eighths of those that are
0.4 s behind, and does so again at each tick while over 8 are late. The number that remain is the table's limit, and further scans get a 503 that says why. The limit doubles after each second with time to spare.

Those who came back were at first each tested against all that they had missed, and only 100 of the 2,000 were current 30 s after the load. The node now counts each table's changes. A scan whose offset is from before the table's limit was
lifted gets a 409 if it has missed over 10,000 changes, and over twice as many as the table has rows.

The second was at first 15 ticks, and each cut kept a quarter of only the late ones. But a busy node has fewer ticks, and the engine served the others first, so those that were kept were 3.0 s late.

A first attempt always kept 64, and planned each refused request. On a busy machine the retries left too little time for those 64, which were 16 s late.

## Refusing resumes (tried and undone)

We also tried a limit on the scans that catch up at once. If over 64 of a table had been catching up on a long history for a second, most got the 503 until the others had finished. Each client was then current or refused within 2 s.
But a refusal saves no work, and costs its client a second of `Retry-After`. A second reader measured waves on a simulated clock, and we undid the limit:

| scans | the last is current, without the limit | with it | refused |
|---|---|---|---|
| 300 | 1.1 s | 1.1 s | 0 |
| 400 | 1.5 s | 2.6 s | 29 |
| 500 | 1.8 s | 4.6 s | 129 |
| 700 | 2.6 s | 7.8 s | 329 |

So it made clients late who would have been in time. If the table had few rows, all who were refused had to refetch too. A limit would have to know that a wave will be far too late, and a second's wait does not show that.

## What remains

The script wants all 2,000 to be given every change in time, which one core cannot do, so it still fails. A variant that accepts a refusal was run once, on five cores of a busy machine.
No client waited over 1.5 s for a change or a refusal. Twenty-three were never refused, and all 2,000 were back 29 s after the load had ended. With a cut every 0.2 s, and not at each tick, those that were kept were still 2.5 s late.

A node that has not refused a table's scans does not order refetches, and does not count a resume as late. So a wave of scans that resume there is still served slowly, and in silence.
Routing `LIKE '%word%'` by substrings would serve this script's shapes. We did not try it, since it helps no other scan, and would cost much for a long text.

## Cost

One very large transaction can also get a table's scans refused for some seconds. While a table has a limit, it applies to its cheap scans too.
A burst that would have been served in 1 to 2 s is refused as well. The refetch applies to any scan of that table with so old an offset, whether or not it was refused itself.

## Tests

Four in `crates/serve/tests/serve/overload.rs`: that scans are refused and let in again, that each has a change or a refusal within 2 s, that a refetch depends on the table's size, and that waiting for the store is no reason to refuse.
`scan_resumes.rs` beside it has one that a wave which can be in time is not refused, and the expected failure `known_issue_a_larger_wave_is_late_in_silence`.
Expected to fail: [`late/many-scans-fall-behind`](../../tests/known-issues/late/many-scans-fall-behind.mjs).

## Second reading

We looked for false refusals on a machine with a load average of about 90 on 32 cores. `deep` and the four short rounds of faults passed on five shared cores, and the end-to-end tests `random` and `filters` passed on one.
From reading only: a refusal ends only its own shape in a channel. And one busy tick starts the count of calm ones again, so on a node that scans keep half busy, a limit can take minutes to double.

A further reader read the cuts by the time and the refetch, and ran only their tests. Up to 64 scans of a table that has no limit are never refused, however slow the node is, and no table gets a refetch before it has had a limit.
With 65 or more, a transaction that keeps them busy for a second leaves 64, and 8 one tick later. A pause of the process counts towards that second, but only for scans that were already behind when it began.
