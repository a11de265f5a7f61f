# Removing Electric's subsets

At `4bf6f264`, subsets were frozen, and answered only [behind a flag](subsets-behind-a-flag.md). With that flag, Electric's client could miss a change for good, in four races that no node can see. That commit is the last with the code.

| option | verdict |
|---|---|
| Keep the flag | An option that gives wrong answers is no fix. 56 source files named subsets, and a redesign of the serve path would have had to carry them. |
| **Delete them, and keep the 400** | Chosen. Narrowed queries do the same job, on a stream of their own, and our TanStack DB adapter uses those. |

The earlier entry kept the code because "the engine's part is what a narrowed query will need". That guess was wrong: narrowed queries were built on the planner's own access paths, and used none of it.

## What clients have saved

A client that loaded subsets may hold rows from beyond its offset, and lack rows that an update names. Its offset has `_s`, or its handle ends in `.ahead` or `-upserts`. Each of these now gets a 409. A client that only had `log=changes_only` goes on, even with a handle that ends in `.due`. It no longer needs two long polls for each delivery.

## The tests

The tests of subsets went with them. Those that used a subset to reach other code now use a window or a narrowed query: costly orders, collations, and the detour round a group that is too large. In the fault campaign, each client of subsets became a client of the whole shape, which arrives at the same time. The checker lost three excuses: the refetch after a provisional offset, an insert of a held key, and a response that does not advance. No recorded stream had a subset, so none was recorded anew.
