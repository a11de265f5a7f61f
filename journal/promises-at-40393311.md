# The 250 promises at `40393311`

This is the first check from outside of [the new path](new-path.md) under load. A model that wrote none of that code made it, on an optimised build, while other work kept the machine's load near 100.

**Of [the promises](promises-at-e2cbe868.md), 68 held when they were tried, and 73 that held at [`4a650dc1`](promises-at-4a650dc1.md) were not tried again. 88 are broken, and 21 were not judged.** So at most 141 hold, where 152 did, and the goal of 190 is missed. Two of the six that have newly broken were fixed at once. The redesign has yet to end any lateness that the manual admits.

**No client had a wrong state, and no write was lost.** Reading found one leak and two other bugs, none of which the record or the simulation had shown.

## What reading found

| bug | harm |
|---|---|
| [A shape that was dropped as it was withdrawn](bugs/dropped-shape-escapes-its-withdrawal.md) | It leaked up to 64 KiB of later changes. |
| [An edge went back to an ended epoch](bugs/edge-goes-back-to-an-ended-epoch.md) | It judged imported shapes by old policies. |
| [A derived query waited 30 s for the store](bugs/lens-waits-a-third-as-long-for-the-store.md) | Its stream ended a minute early. |

The reading covered a channel's session and record, the link and its codec, standbys, the handover of event streams, feeds, slots, resting and parked lenses, guards, windows, related rows and their watches, tallies, templates, the shared log and the row cache. The worker's side had no fault in its positions. Both faults of the edge came from its judging shapes alone, by a record that runs ahead of the worker.

## The record

The checker runs Postgres, three NATS servers, up to nine nodes and HAProxy. It compares what our client and Electric's are sent with Postgres's own answers. It shares no code with the project, and is kept outside it. It was given long polls, filters by related rows, eight more kinds of filter, and a crowd of 75 clients on one query. Some runs add 6,000 queries that are not judged, which starts a second worker. Its test of itself noticed 14 of 14 kinds of damage.

Each run has 90 s of faults, with 60 to 150 judged commits a second and 1,000 or 1,500 others.

| profile and seed | clients | workers | faults | commits | states compared | flags |
|---|--:|--:|--:|--:|--:|---|
| nodes 7001 | 111 | 2 | 2 | 23,832 | 105,411 | void |
| mixed 7002 | 36 | 1 | 4 | 15,116 | 30,406 | void |
| network 7003 | 111 | 2 | 7 | 40,672 | 115,760 | none |
| nodes, migrations 7004 | 36 | 1 | 8 | 39,375 | 41,216 | 47 refetches |
| mixed, tight 7005 | 36 | 2 | 6 | 47,116 | 48,391 | too little memory |
| nodes 7101 | 103 | 2 | 9 | 37,942 | 90,385 | none |
| mixed 7102 | 32 | 1 | 13 | 57,975 | 53,703 | none |
| mixed, tight 7105 | 32 | 2 | 6 | 48,238 | 50,211 | 11 refetches |
| the same, to trace those | 32 | 1 | 15 | 67,376 | 52,341 | 8 refetches |
| promotions, migrations 7106 | 32 | 1 | 12 | 71,636 | 69,896 | 1 refetch |
| nodes 7107 | 32 | 1 | 10 | 86,347 | 75,846 | a change took 2.08 s |
| history, promotions 7108 | 32 | 1 | 8 | 52,994 | 67,574 | none |
| nodes, network, three machines 7109 | 32 | 2 | 13 | 69,759 | 60,126 | 7 queries became `loading` |
| network, nodes, lulls 7110 | 107 | 1 | 8 | 15,719 | 57,690 | none |
| nodes, tight 7111 | 32 | 1 | 5 | 38,194 | 45,012 | none |
| mixed 7112 | 103 | 2 | 9 | 41,086 | 65,854 | 17 refetches |

- **7001 and 7002 reported 231 wrong states, which were the checker's.** It was starved for 116 and 87 s, so its clients' writes were still pending when it stopped reading Postgres's commits. Every such state came after that moment. It now reads on. The later runs have four to eight fewer of our clients, and a third fewer judged commits.
- **7005** replaced a flag that has gone by `--memory 3MiB`, which refused queries for good. Its 86 flags were not traced further, and no state was wrong. The later tight runs have 7 MiB, which starves the row cache less than the old flag did.
- **7004 and 7112** had aggregates by an enum that refetched at a new label, [which is now fixed](bugs/middle-label-makes-groups-refetch.md). Eight flags of each run were read. A first attempt at 7112 gave no verdict, since the checker's own work had Postgres discard WAL that it needed.
- **7105 and 7106** had a 409 for requests of clients that reload, 13 s and 9 s after a migration of a table that they read. The offsets were probably from before it. The checker did not print them then, and a second run had only refetches of an enum's aggregates, so that is not established.
- **7109** is the known issue of a write that is made before `writers` has loaded.

Two new scripts passed one run each. One compared 70,000 results of filters on 19 columns of different types, with values that are spelt in unusual ways, against guards, sieves and templates. The other had 271 handovers, with expiring and swapped tokens and eight tightened shapes. It missed the leak, since its sockets' buffers never filled.

Of 185 older scripts that show a lost write, a wrong answer or a leak, 160 pass, and three fail for known issues. The other 22 give no verdict, because they use subsets, the first client, a changed file without a `revision`, an earlier release, or a publication that is now refused. Of the 34 checks of `documents`, three expect an earlier release's answers, and the rest held.

## The two flags of the last check

The refetch at a new label is fixed. **Queries that turn to `loading` while stores are wiped cannot be.** A query that cannot be served must be hidden or hold the others back, [as was shown for any passing refusal](bugs/passing-refusals-make-the-client-drop-its-saved-rows.md#why-one-refused-query-among-live-ones-still-shows-no-rows). The manual now says so. It did not show in these runs, four of which emptied two stores or more at once.

## Three deliveries that went missing

[One void run of Kestrel](whole-workers.md) ended with three deliveries never made and one client not current. Nothing of it was kept. Here every client of every run that was not void or short of memory ended with Postgres's rows, and reading found no way for a resting or parked lens to pass over a change. That fits a client that was merely behind, and does not prove it.

## The verdicts

Each promise is judged as it was worded at `e2cbe868`. One case makes it BROKEN, even a known one, and so does a manual that promises less. "Held" covers only what its line names.

| verdict | promises | why |
|---|---|---|
| held | B1, D1, D2, D3, D4, D7, D8, D29, D35, D36, D57, D89, D93, D94, D95, P3, N2, N16, N27, N28, N11 | the record |
| held | B3 | the record, with the script named at `4a650dc1`. A bare offset now gets a 409. |
| held | B11, D11, D14, D15, D16, D17, D19, D28, D30, D40, D54, D71, D73, D74, D75, D77, D85, D88 | `documents`, in one case or a few |
| held | B12, D68, D69 | `documents`, for 500 subscriptions |
| held | D21 | the record, for `ShapeStream` alone |
| held | D27, D83, N5, N3, P41, N26, P52, P55, P57, P64, P66, N9, P83, P85, P86 | its scripts pass |
| held | D37 | the record: every listener saw one state. Their order was not checked. |
| held | D44, D45 | the record's single faults, at its load |
| held | D72 | the record, whose role had only the SQL of `doctor`; `documents` |
| held | D76, P27 | `handovers`: a token that is swapped or expires brings no other row |
| held | D101 | the record, for HAProxy |
| held | P12 | a subset gets a 400 |
| held | P60 | the record: no write was lost or doubled. The four steps were not run by hand. |
| carried over | B10, D5, D6, D10, D12, D39, D50, D66, D82, D84, D86, D98, N39, P1, P2, P4, P5, P7, P8, P9, P10, N18, P14, P15, P16, P17, P18, P19, P22, N31, P23, P24, P25, P26, P28, P30, P31, P32, P34, P36, P37, P38, P39, P40, P44, P45, P47, P48, P51, P53, P54, P58, P62, P63, P67, P68, P72, P73, P74, N8, P76, P77, P78, P79, P80, P81, P88, P90, P91, P94, P96, P98, P99 | it held at `4a650dc1`, and was not run again |
| BROKEN | B2, B5, B6, B7, B8, D52, D60, D64, N1, N32 | a known issue, or an exception in the manual, is still there. The record had no case of it. |
| BROKEN | B4, B9, B13, D9, D13, D18, D20, D22, D23, D24, D25, D26, D31, D38, D41, D42, D43, D46, D47, D48, D49, D53, D55, D58, D59, D61, D62, D63, D67, D70, D78, D79, D81, D87, D90, D92, D97, D99, P6, P11, N17, P13, P20, P21, P33, P35, P42, P46, P59, P61, N4, P65, N33, N35, N10, P69, P70, P71, N7, P75, P82, P84, N22, P89, P92, P93, N6, P97, P100, P101 | a known issue, or an exception in the manual, is still there |
| BROKEN | D32, D34 | **new:** Electric's subsets have been removed |
| BROKEN | D33 | Electric's subsets have been removed |
| BROKEN | D51 | the record: aggregates by an enum refetch at a label before another. `VACUUM FULL` is a known issue too. |
| BROKEN | D91 | **new, and fixed in `d67fad81`:** [a derived query waited 30 s for the store](bugs/lens-waits-a-third-as-long-for-the-store.md) |
| BROKEN | N37 | **new, and fixed in `251d17e1`:** [a client that dropped a shape as it was withdrawn](bugs/dropped-shape-escapes-its-withdrawal.md) got later rows |
| BROKEN | N12 | **new:** the manual promises less. A client in the middle of a page or a large transaction is now disconnected. |
| BROKEN | P87 | **new:** the manual no longer gives the 150 ms. Nothing was reordered in the record. |
| not judged | D56, D80, D96, D100, N29, P29, P49, P50, P56, N25 | it was broken at `4a650dc1` by a bug that is no longer listed, and was not tried again |
| not judged | D65, N30, P43, N34, N13, N36, N38, P104 | it is about time, and the machine was too busy |
| not judged | P95, P102, P103 | it was not checked then either |
