# An on-demand list froze at an offline write

A model's test of the client on devices at `37179653` found this. Its script is `devices/on-demand-list-freezes-at-an-offline-write`.

## How it showed

Offline, a guess removed a list's last row. The list stayed ready, and showed no later guess.

## Cause

TanStack DB asked for the rows around the new last one, and publishes nothing while such a request is unanswered.

## Fix

A list's request that a guess has caused is answered at once, and its rows come when they can. With only that, version 0.9.2 let go of its earlier requests and became empty. So loaded rows now stay while any such request lacks its own.

A list that was already waiting, as for its next page, now publishes a guess too. If it has worked out rows for a window that has not loaded, or lacks some partners of a commit, it does so only offline, and is `loading` meanwhile.

## Cost and limits

Until then the list can be short, as any window is after a guess. One that is opened offline stays loading if it needs rows that are not saved.

## Test

In `clients/typescript/test/live/collections.ts`: "a list shows guesses after one has removed its last row, while nothing can be loaded", "a list that is waiting for its next page shows guesses" and the two after it.
