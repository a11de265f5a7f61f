# The record again, at `6df271de`

This repeats [the first check](promises-at-40393311.md) after about 80 commits for speed. The same model read their code as they landed, and wrote none of it but the fix below. The builds had debug assertions and little optimisation, and the machine's load was 90 to 230. So **no promise about time was judged**, and its verdicts stand otherwise.

**No client had a wrong state or another's row, and no write was lost.** One bug was found: [a node that had once filled its memory refused new queries for good](bugs/full-node-stays-full.md).

## The record

Each run has 90 s of faults and 32 to 107 clients, over channels, event streams and long polls, directly and through edges. The 27 runs had 197 faults, 1.15 million commits and 1.37 million compared states.

| build | runs | with no flag | the others |
|---|--:|--:|---|
| `29d497b4` | 4 | 2 | 7202, 7204 |
| `b0028ba5` | 6 | 5 | tight 7305 |
| `f9a0a4f6`, with two serve nodes in each of two zones | 1 | 1 | |
| `4181637f` | 4 | 3 | tight 7511 |
| `6df271de` | 11 | 8 | 7610, and tight 7511 twice |
| an optimised build from shortly before `ffd6e966` | 1 | 0 | tight 7511 |

- **7202** had one 409, for an offset from before a promotion that lost commits. It was right.
- **7204** had three 409s for a changed column, 5 s after a migration that was made while a zone was coming back. The checker allows for 3 s.
- **7204 and 7610** each had one query turn to `loading` after all stores were wiped, which is a known issue.
- **Tight 7305** ended with writes still pending, after the checker had been starved for 106 s. Those went on changing the rows that three of Electric's clients were then compared with. It is void.
- **Tight 7511** never recovered within a minute, in four runs. Two of them say that the node has no memory for another query, with `--memory 7MiB`. In the other two the checker was starved for over 70 s, and the cause is not established. The first check's build, run beside the last of them, also failed for lack of memory. So no tight run has passed since that check, and none shows a regression.

Three further runs at `7c23ec95` had 27 faults, of which many were restarts and promotions of Postgres, and 139,000 compared states. Their one flag was a right 409, for an offset from before a column's type changed.

Of 163 older scripts that show a lost write, a wrong answer or a leak, 160 pass at `6df271de`. The same three fail as in the first check, for known issues.

## The last build, with cores to spare

Eight more runs were of an optimised build of `7badca7b`, four at a time, at a load of about 25. They had faults of nodes, of the network and of zones, migrations and promotions, with seeds from 8101. The tight profile was left out. None had a wrong state or a lost write, and seven had no flag. In the other, two changes took 5.2 and 6.4 s behind a slowed serve node, where 5 s is allowed. That is a known issue.

## Aimed at the new code

| script | what it tries | result |
|---|---|---|
| permissions | Lenses behind 36 kinds of rule, with filters on arrays, jsonb and related rows, against Postgres after each commit. | 188,000 results were right, once rules had become filters on rows. |
| spellings | Guards, sieves and templates, on values that are spelt in unusual ways. | 123,000 were right, half of them once channels could sleep. |
| handovers | Expiring and swapped tokens and tightened shapes, while serve nodes fail. | Two runs of 468 handovers passed, after a change to the script. |

The first run of the last script reported rows of another user. Its client swaps its token for another user's, and the script did not allow that a shape with no rows yet then gets the new user's. It now allows that, and still refuses rows of two users in one shape. One of the next runs met that case twice. The first run did not record enough to prove that it was the same.

## Tests that were changed for speed

| test | verdict |
|---|---|
| Shedding of first syncs by lag, deleted with that feature | Its replacement requires 170 of 300 refusals from a late node, and none of a resume. It no longer shows that a node which is a second late refuses nobody. |
| Pages from the store, given 1 MiB for 64 KiB | It has been restored. |
| The order in which workers start, and the pace of readings of the source | Their numbers follow the new rules, and the second has a heavier load and lower bounds. |
| A new label of an enum, which this check itself changed in `a295523c` | Another reader found it stricter. It required one refetch. It now requires keys in order through 32 labels, and a refetch at the 33rd. |
| A new query on a channel during an outage | It required a 503, and now requires the page afterwards. |

One run of `every_state_that_is_published_or_saved_is_exact_under_faults` had a needless refetch, at a load of 220. The handle shows that its offset was refused. That test's consent lasts for 5 s, and the part that failed took 47 s, so a lapse of access is the likely reason. None was logged, so that is not proved.

## Not checked

The record has no TLS, and its stores are too small to use their scratch file. Both were only read.
