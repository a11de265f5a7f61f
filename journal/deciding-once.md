# Deciding once, and sifting once

## The problem

A plain delivery took about 9,700 instructions. Most were two probes, of the old row and of the new one, which all twenty members of a team repeated.

## Options

| option | |
|---|---|
| A memo of probes, shared by a team's members | Each member would still walk its own view to find the team, and workers would share a table that they write. Not built. |
| **Let routing prove it** | Chosen. Routing already walks from the row through every view to the subscription. If each view had its value throughout, that is the proof, and a view with no deltas needs no lookup for it. The bundle's events are made once, and each subscription takes a reference. |
| **Skip the second probe** | Chosen for everything else: windows, and filters with more than their key. A probe notes whether anything that it read changed at its position. If nothing did, and the filter's columns are the same, the old row gets the new row's answer. |

A bundle is all or nothing. One row that changes its group, or one value that flips, sends the bundle's readers back to probing.

## Figures

`cargo bench -p sv-engine --bench steps` under callgrind, in millions of instructions. The second column also has the change to several workers, which made first syncs and moves 1 to 4% dearer.

| | `8dfe5672` | `b3a9456d` | from |
|---|--:|--:|---|
| rows: changes | 388 | 151 | the proof |
| rows: catch-ups | 773 | 653 | both |
| windows: changes | 828 | 738 | the second probe |
| windows: catch-ups | 2,424 | 2,227 | the second probe |

A delivery now takes 3,800 instructions, of which deciding is 280. Routing is 740, posting 610, and the subscription's turn most of the rest. Those are where to look next.

## Sifting

Each plan with a subquery made every change's key, and looked it up, for itself. Now a key is made once for a table, and looked up once in each family of views. Applying a change to views no longer lists and sorts its keys unless one has a view.

| millions of instructions | before | `751fb087` |
|---|--:|--:|
| 20,000 commits that concern nobody, 2 plans | 38.8 | 36.7 |
| the same, 32 plans | 192.7 | 35.3 |
| a transaction of 5,000 rows, a tenth of them wanted, 2 plans | 8.3 | 7.8 |
| the same, 32 plans | 131.6 | 97.8 |

So the cost no longer grows with the plans, but with few of them it is still 1,800 instructions a commit. A transaction of 5,000 narrow rows is a few milliseconds of the engine's time with two plans.

## Second reading

A model that wrote none of this read it, and found no bug. It settled these by reading.

| wrong guess | why not |
|---|---|
| A row with a NULL key is proved to match through a view's NULL. | Such a row is in no group, so it is never routed. |
| The second probe is skipped when a membership changes its role, since the value's count stays the same. | Versions record every transaction that touches a value, even with no net change. |
| It is skipped because the first probe's answer was remembered. | A remembered answer counts as a change. |
| A view that is still loading proves a value. | It must be hydrated from before the rows' transactions. |
