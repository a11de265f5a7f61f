# A row that was pushed out of a window lost its later guess

A model's fuzzer of guesses at `a105ae6d` saw it, and another model showed it. Its script is `guesses-between-confirmations`.

## How it showed

One write pushed a row out of a window, and the next moved that row into another list. It left that list again between the two confirmations (P49).

## Cause

No query holds the row then, and a draft hands on only the rows that applied writes have touched.

## What was tried

The draft also handed on the rows that pending writes touch. The row stayed, but it was then still shown after somebody had deleted it, since the engine says nothing of a row that no query holds. That is worse, so it was taken back.

## Fix

This, [a row that vanished at a reload](undone-edit-makes-a-row-vanish-until-it-is-confirmed.md#limits) and [a deleted row that an undo still showed](guess-brings-back-a-deleted-row.md#limits) had one cause: no query held the row. So `writes/pins.ts` opens a hidden query by primary key, a *pin*, for the rows that guesses use. It does so once two writes are pending, or if an earlier page's write uses a row that no query holds.

- **A query for each row,** as first tried, would use up a user's quota in a backlog. A pin has a list of keys, and rows that come while one loads share the next. There are at most eight.
- **The sender waits for a pin,** or the first write could take the row out before it is held. It waits at most a second, and not at all while the client is not live, so a pin never stops a write.
- **The second write often comes while the first is under way,** when waiting is too late. So the draft hands on pushed-out rows after all, and the pin then says whether they still exist.
- **A pin does not count as a holder of the row** when a draft asks why it has left. If it did, the row would lose the record of the searches that it meets, and searched lists would flicker.
- **A pin is saved like any query,** and known by a comment in its filter. The next page opens it again, since offline nothing could replace it.

## Cost and limits

A burst of writes costs one lookup, and its first write leaves a round trip later. A lone write costs nothing. Pinned rows are in stores, and so in PGlite's tables, meanwhile.

A proxy's shape, and one with its own limit, cannot be narrowed, so they have no pins. A row that a write has taken out of its named shape is one that the user may no longer see, so the engine cannot say that it was deleted, and an undo shows it until that is settled. After a reload, a row that only a pin holds is not known to meet a search, and waits for the engine.

## Tests

In `clients/typescript/test/live/guesses.test.ts`: "a row that one write pushes out of a window is still guessed by the next", the two tests before it, "a row that is pushed out of a window by a write that is under way keeps the next write's guess", and "a backlog of writes holds its rows with few queries, and a lone write with none".
