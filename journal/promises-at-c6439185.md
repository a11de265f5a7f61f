# The 250 promises at `c6439185`

This is the last check of the frozen build. A model that wrote none of its code made it, on an optimised build, with the machine's load between 20 and 125.

**No client had a wrong state or another's row, and no write was lost.** One bug was found: [an event stream behind an edge can stall](bugs/event-stream-is-handed-over-for-ever.md) after every serve node has been lost. It was fixed afterwards, and the counts below are from before that.

| build | held when tried | held earlier, and not tried again | at most | broken | not judged |
|---|--:|--:|--:|--:|--:|
| [`4a650dc1`](promises-at-4a650dc1.md), for the release | 152 | 0 | 152 | 94 | 4 |
| [`40393311`](promises-at-40393311.md) | 68 | 73 | 141 | 88 | 21 |
| `c6439185` | 69 | 71 | **140** | 93 | 17 |

The goal of 190 is missed. One known issue breaks a promise however rare it is, so the gains in speed and recovery win few back.

## What is promised now

The customer asks for four things. No committed change is lost. Every state is the query at one position, in order. A reconnect gets exactly what it missed, or a refetch. Changes arrive within 2 s, and a failure never makes an answer wrong. [The manual](../docs/guarantees.md) adds that a channel's shapes agree at each checkpoint, and the rest of [the frozen list](promises-at-e2cbe868.md), by whose wording each verdict goes. It now differs from that list in these ways, among others:

| it promises less | it promises more |
|---|---|
| An offset needs its hash, so `<position>_0` gets a 409. | A channel can resume while Postgres is down, and outlives its restart. |
| A live query refetches if it cannot keep up. | An imported shape is refused from the commit that changes its policy, even without event triggers. |
| Electric's subsets are gone. | A lapse of access stays hidden, even if Postgres's clock was wrong. |
| A client in the middle of a page must ask again when its serve node dies. | `sharedview top` lists costly queries, and shows no row. |

The record bears out the first three requirements and the channel's. The 2 s held at the record's load, where the slowest change without a fault took 1.5 s, and do not hold under heavy load.

## The record

The checker is that of [the first check](promises-at-40393311.md#the-record), with new seeds. Each run has 90 s of faults. In all there were 130 faults, 1.02 million commits and 1.15 million compared states.

| profile and seed | clients | faults | states compared | flags |
|---|--:|--:|--:|---|
| nodes, heavy 9701 | 103 | 14 | 105,937 | none |
| mixed 9702 | 32 | 10 | 59,551 | one right 409 |
| network, heavy 9703 | 103 | 8 | 100,764 | none |
| nodes, migrations 9704 | 32 | 15 | 73,415 | none |
| promotions, migrations 9706 | 32 | 10 | 64,445 | none |
| nodes 9707 | 32 | 8 | 82,716 | none |
| lost history, promotions 9708 | 32 | 6 | 71,075 | none |
| nodes, network, three machines 9709 | 32 | 9 | 87,653 | **two streams stalled** |
| network, nodes, lulls 9710 | 107 | 8 | 61,838 | none |
| mixed, heavy 9712 | 103 | 12 | 116,687 | none |
| zones 9713 | 32 | 10 | 90,088 | none |
| TLS, and the stores' scratch file 9714 | 32 | 9 | 106,307 | none |
| no event triggers 9715 | 32 | 11 | 125,663 | none |

The 409 of 9702 was for an offset from 0.1 s before a column of its filter changed type. The two tight profiles were left out, since they lack memory on every recent build.

After the stall had been fixed, seeds 9701, 9707, 9708, 9709 and 9713 ran again on `1a88be36`, with 52 faults and no flag. A second model read that fix.

The script of handovers passed four runs, two with long polls and one with swapped tokens. Those of permissions and spellings compared 143,000 results, and all were right. Of the 163 older scripts, 160 pass, and the same three fail for known issues.

Four of the 34 checks of the documents failed. Three expect an earlier release's answers. The fourth counted three reads of Postgres for one move, and did so again in one of two further runs. A copy that first waits for 2 s passed eight times, and four times saw two reads before the move. That fits the store's reading ahead of a small table.

## Lateness and overload

Each script ran once, with 600 to 2,500 users of twelve queries each, on cores that other work shared.

| case | at the release | now | verdict |
|---|---|---|---|
| A row is updated 3,000 times a second | 73 s late, a minute afterwards | 97% were current 3.5 s afterwards. The slowest reader was 21 s late. | It passes. |
| A rolling restart, without edges | 26 to 34 s late | 6.2 s late, and at worst 8% were over 2 s | It fails, as a known issue. |
| Postgres is down for 45 s | 92 s to recover | 16 s | It passes. |
| Clients lose their connections meanwhile | None could resume | All resumed, and no new screen opened. | It passes. |

## Two flags that were open

**The flipped bit was the script's fault.** It reads one page of each first sync, and a page may end after a sixteenth of `--lease`. A copy reads on to `up-to-date`. With a lease of 1 s it met three first pages of 12 rows, each of which was followed by the other 10. That is the shortfall that the script had reported. The copy passed every run, and nobody else has read it. The original passed too.

**The first sync that seemed to begin before its token was probably the checker's fault, and that cannot be proved,** since the run did not record its socket. The checker reads frames that its WebSocket library delivers after a socket has been abandoned, and in a trial 180 came so. Reading found no way for a page to precede the wait for the source. A new script tied each page to its own request, and checked 48,000 first syncs through 23 wipes of every store. None began too early, and nor did the record's 15,500.

## A second reading

| change | how it was tried | verdict |
|---|---|---|
| Policies that no trigger announces, in `4ec6a04c` | Twelve changes, each with triggers, without them, and without notices either. They included a large, a prepared and a nested transaction, and a paused or dead engine. | No later row or first sync got through. |
| The unwatched clock, in the same commit | It was read. A lapse during an outage gave a 409, but no clock was set wrong. | No fault. |
| What the release stored | One process was upgraded from `4bf6f264`, and then killed. | Two streams resumed, one of them of an imported shape. |
| The lost page, in `5eaeb50e` | It was only read. | No fault. |
| The expired poll, in `db457296` | The script of handovers, with pauses of up to 10 s. | No fault. Time on the link counts too. |
| `sharedview top` | One process, with and without its secret. | It showed no value, and refused a stranger. |

The README's nine lines of wrong answers and leaks each have a sound proof, within limits that the proofs state. Three show only that a leak remains through timing, so the 400s and the sizes of pages could still be removed. The proof about a lossy promotion does not show that its window must be 20 s.

| test | verdict |
|---|---|
| The weights, in `b4edfada` | One is **looser**: a slow node must settle in 8 s, where it had 6 s. That follows from the new mean of the load. The other is as strict. |
| The model of a store, in `f1dec14c` | As strict. It charges for a fill whose read was cancelled, as the real store does. |
| The fills of a move, in `5c686bd7` | As strict. Its added second keeps a shared page from passing for a filled group. |
| The wrong clock, in `b75d6ddc` | As strict. It asks again only until it has rows, or an answer that is not a 503. |

## The verdicts

A promise is BROKEN by one case, even a known one, or by a manual that promises less. "Held" covers only what its line names. Only the lines that say "held" or "BROKEN" alone were tried on this build.

| verdict | promises | why |
|---|---|---|
| held | B1, B3, D1, D2, D3, D4, D7, D29, D35, D36, D57, D93, D94, D95, P3, N2, N11, N16, N27, N28 | the record |
| held | D21, D37, D101, D72, P60 | the record, in part: `ShapeStream` alone, one state for all listeners, HAProxy, the SQL of `doctor`, and no write lost or doubled |
| held | D44, D45 | the record's single faults, at its load: at most 0.9 s |
| held | B11, D11, D14, D15, D16, D17, D19, D28, D30, D40, D54, D71, D73, D74, D75, D77, D85, D88, P12 | the checks of the documents, in one case or a few |
| held | B12, D68, D69 | the same for 500 subscriptions, once the reading ahead was over |
| held | D27, D83, N5, N3, P41, N26, P52, P55, P57, P64, P66, N9, P83, P85, P86 | their scripts pass |
| held | D76, P27 | the script of handovers |
| held | N37 | **won back:** the script of handovers, and its older scripts. The dropped shape was not tried. |
| held | D91 | **won back:** channels and event streams stayed open through 85 s without a store. A silent log was not tried. |
| held | N25 | **won back:** the 48,000 first syncs, and the script of an old primary |
| held, carried over | B10, D5, D6, D12, D39, D50, D66, D82, D84, D86, D98, N39, P1, P2, P4, P5, P7, P8, P9, P10, N18, P14, P15, P16, P17, P18, P19, P22, N31, P23, P24, P26, P28, P30, P31, P32, P34, P36, P37, P38, P39, P40, P44, P45, P47, P48, P51, P53, P54, P58, P62, P63, P67, P68, P72, P73, P74, N8, P76, P77, P78, P79, P80, P81, P88, P90, P91, P94, P96, P98, P99 | it held at `4a650dc1`, and has not been run since |
| BROKEN | D89 | **new:** the event streams that stalled |
| BROKEN | D8, P25 | **newly counted:** `<position>_0` gets a 409, as the manual says. That was so at the last count too. |
| BROKEN | D10 | **new:** a live client now refetches behind a hot row, as the manual says |
| BROKEN | B4, D43 | a rolling restart took 6.2 s, and the readers of a hot row were 21 s late |
| BROKEN | N17, P21 | their scripts fail, for known issues |
| BROKEN | D32, D33, D34 | a subset gets a 400, since subsets have been removed |
| BROKEN, carried over | P29, N34, D96 | read, and not run: the client may have 24,000 bytes, a lost zone cost the fleet 16 s, and an upgrade can cause a refetch |
| BROKEN, carried over | B2, B5, B6, B7, B8, D52, D60, D64, N1, N32, B9, B13, D9, D13, D18, D20, D22, D23, D24, D25, D26, D31, D38, D41, D42, D46, D47, D48, D49, D53, D55, D58, D59, D61, D62, D63, D67, D70, D78, D79, D81, D87, D90, D92, D97, D99, P6, P11, P13, P20, P33, P35, P42, P46, P59, P61, N4, P65, N33, N35, N10, P69, P70, P71, N7, P75, P82, P84, N22, P89, P92, P93, N6, P97, P100, P101, D51, N12, P87 | it was broken at the last count, and no attempt was made to win it back. The record had no case of those about wrong answers. |
| not judged | D56, D80, D100, N29, P49, P50, P56, D65, N30, P43, N13, N36, N38, P104, P95, P102, P103 | it was not judged at the last count either |
