# Counts and other aggregates

## The problem

In a tracker with 300,000 issues, six counts on a screen needed a trigger table and 224 KB. A count had to be exact at a position, resume on any node, and keep nothing for each subscriber.

## The design

**The stream is that of the plain shape, folded at the last moment** (`3b77d19e`). The framer turns each row's event into a difference for its group, and the client adds those up. So nothing below the HTTP layer knows of aggregates while they are live, and edges, resumes and moves needed no change.
A node that sent results would have to keep each subscriber's totals, and rebuild them at every resume.

Subtraction does not restore all that Postgres prints. So a sum also counts its values by scale, and its NaNs and infinities. `min` and `max` cannot be subtracted at all: the client gets the first 8 values, and refetches with more if those run out.

**A first result adds up tallies** (`48bfdbc2`). The writer keeps the fold of each large view or group. A member starts from those, and reads only the groups that they lack or count twice. A tally's key has every constant that decides which rows it counts, and none that only says who reaches it.

**Where catching up costs more than that, the client refetches** (`bc25b349`).

## Measurements

`clients/typescript/test/live/costs.ts … counts` runs one process against Postgres 15. Every user is in the large team and in a small one that overlaps it. There are five tasks for each project, skewed towards some. The script checks counts against Postgres's, and takes the CPU time of the whole process.
These are from a release build of `7e196cfc` without LTO, on a shared host of 32 cores with a load of over 100.

| | 500 projects | 50,000 projects | target |
|---|---|---|---|
| The first count of all | 41 ms, and 510 groups from Postgres | 1,980 ms, and 50,010 | |
| The count of a user who is new to the node | 4.0 ms, and 1.7 groups | 3.5 ms, and 1.6 | |
| The same when the store has that user's own groups | 0.39 ms, and none | 0.39 ms, and none | 5 ms, and none |
| A change for 200 counts, in two runs | 5.2 and 5.6 ms | 6.0 and 5.8 ms | twice the next row |
| A change for 200 plain shapes | 5.6 and 5.7 ms | 5.1 and 6.1 ms | |
| A count that resumes after 30,000 changes, against its first sync | 1,434 and 944 bytes | 1,458 and 923 | twice |
| The same for a `max` | 4,094 and 3,604 | 4,118 and 3,583 | twice |
| Leaving the team, and joining it | 8 and 6 ms | 414 and 449 ms | |

A resume's bytes include the channel's opening, the 409 and the handle, and the first sync's only its body.

## Joining a team

That last row was the worst gap, and the channel's other queries wait for it. The client did refetch, but only after a live move had listed 50,000 groups and read a page of them, and a catch-up had done both again.

A move of very many groups already had a way to stop before its transaction, having read nothing. An aggregate now takes that way from 4,096 groups, and its feed offers the refetch there. Leaving then takes 42.3 ms and joining 38.9 ms, in a build with debug assertions.

The first try gained nothing (427 and 419 ms), though the engine's test passed. The feed refused the page that ended at that place, so the channel was still between transactions, and there it answers a refusal by admitting the shape again. The test now counts rows at the channel.

Sending the tally as the move's difference would save the round trip too. It was not built: a stream must have the same events whichever caches a node has, since an offset can be inside a transaction.

## The second reading

A reader who had not written it looked for wrong digits, for keys of tallies that omit something, and for leaks. It found none of those. A test now tries every function and `GROUP BY` on 26 odd columns, such as `citext`, a nondeterministic collation, `char(n)`, a negative scale and dates BC. Each is Postgres's answer or a 400.

- **A fold did not count its sums' digits,** so a page or a tally of long numbers could take several times its bound.
- **The client asked for more spare values only on the first page** of a first sync.
- **Left as it is:** an aggregate's offset holds its page's last keys whole, where a plain shape's counts rows past 1 KiB. A first sync of several pages over keys of several kilobytes may exceed a proxy's limit on headers.

## Second reading of shared tallies

Another reader guessed that a tally of a view applies its first subscriber's constants to others, or counts a membership that has expired. Both are wrong. Its key has every constant outside the subquery that only reaches the view, and `now()` in the view's own filter rules the tally out. Nothing was changed.
