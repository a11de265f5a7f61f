# What one narrowed query costs its worker

[The lenses](lenses.md) took narrowed queries out of the engine. This entry is about what was left: the work of a channel, for each of its twelve queries, when it is opened, when a change arrives, and when its client comes back.

## How the problem showed

A profile of a twenty-fifth of Kestrel's screens, just after the new parts were joined, gave the channels 12.5% of the serve nodes. That was about 150 µs for each delivery, on a machine with a load average of 45. No function was large. Nearly all of the time was spent waiting for memory, since a change walked twelve slots, twelve lenses and their constants, to find that nine or ten of them did not want the row.

## Delivery

| option | |
|---|---|
| Fetch all twelve lenses ahead | Not built. It hides some waits, and a user with 100 queries still pays for 100. |
| One slot for each scope, with the lenses inside it | It was the plan. But a lens that must read, give up or change its handle needs all of a slot's states, so those would be written twice. |
| The writer of a tail tests the guards, and wakes no channel that has no use for the row | Not built. It is the next step for a scope that thousands of users share. Kestrel cannot show its gain, since every change to a scope there is a delivery. |
| **A query that has nothing to do rests with its scope** | Chosen. The slot is put aside as it is, and one feed of the scope stands for it in checkpoints. |

A resting query keeps 32 bytes within reach: its id, its slot's address and a *guard*. The guard has up to two columns that the filter compares with a value or a list, and one bit of 64 for each text there. A hash of the one value would have had fewer false alarms, but it could not stand for `id = ANY($1)`.

Two more changes went with it.

- **One message for all the windows of a format.** A window's event was a new candidate, so each client encoded the row again. A worker now keeps the copies of one tick. Hanging them on the scope's candidate needed no table, but would have kept them for the tail's 15 s, uncharged.
- **A window that moves keeps 64 rows' keys, and any other keeps 8.** All kept 16, so a list of the newest rows was read again after every sixteenth change. The first attempt marked a window as moving when it ran short of keys during a step. That almost never happens, because the step before has already forgotten the window. A test that counts reads showed it.

## Admission

An admission planned its query up to three times: to see whether it compares the time, to load its views under the user's meter, and for the answer. Metering inside the admission would have been simplest. But admission can read to choose between access paths, and a forged handle could then have loaded views unmetered. So the first search is kept for the last, in `Asked`.

A lens also asked the driver for its scope's groups, by a message and two switches of tasks. The driver is on the same thread, so the lens now reads the engine itself.

## Coming back

A subscription lingers for a minute, and a lens did not. So each long poll and each quick reconnection planned again, and read its window at the next change. That made a resume after 3 s cost 2.6 times what it did in `4bf6f264`.

A derived query now lingers too, with what it remembers and the stretch of the log in which it has had no event. A client that comes back anywhere in that stretch goes on from its end. Taking the memory back to the client's own position looked equivalent, but related rows can change what a lens holds without giving an event.

## Figures

`cargo bench -p sv-http --bench screens -- 2000`, with both builds side by side on a 32-core EPYC VM whose load average was 90. It counts the whole process, with the side that has the sockets and the client. Runs of one build differed by up to 20%, so only the pairs can be compared.

| µs | before | resting and shared messages | before | all but lingering |
|---|--:|--:|--:|--:|
| an opened query | 434 | 453 | 402 | 359 |
| a resumed query | 64 | 64 | 47 | 38 |
| a delivery | 63 | 59 | 50 | 44 |

**The guess was that resting would halve a delivery, and by itself it gained 6%.** In that benchmark each change concerns three or four lenses, and a quarter of the time goes to windows that a row has left.

In Kestrel's screens, a delivery cost the serve nodes 93 µs at a tenth before these changes and 41 µs at a quarter after them, and an opening 1,425 and 601 µs. Related rows became lenses and standbys lost their queries in between, and a larger load wakes its threads less often, so most of that is not this entry's. Lingering was not timed by itself.

## What is left

- A step of a window copies all that the window keeps, about 2 KB. Changing it in place should halve a step's 11 µs.
- A query takes about 1,400 bytes on its worker, against an aim of 650. Its slot is 640, with a handle of 112 and a holder that its grant has too.
- A `Shape` owns its texts, so it is decoded, copied and hashed several times in each admission. That is a quarter of a takeover.
