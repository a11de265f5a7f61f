# An on-demand list with partners froze the app, or failed, if its rows were held

## How it showed

A model's review of saved writes, the TanStack DB adapter and server rendering at `abec9e5b` found it. Its scripts are `outbox/list-filtered-by-a-joined-row-freezes-the-app` and `outbox/list-with-related-rows-fails-if-its-rows-are-held`.

With TanStack DB 0.15.2, while another screen had all the rows of a list:

- A list that was filtered by a joined row spun the app's thread for ever.
- A list with a subquery ended in "Load subset operation was aborted", in half of the tries.

## Cause

Both are TanStack DB's own faults, and take a list that is answered at once while its partners are still on their way. `drainNoInputContinuations` repeats a step that waits for those partners for as long as the graph's input revision is unchanged. And `finishReplacement` aborts a request for partners that a later one has replaced, which `failDemand` takes for a failure.

## Fix

`mendJoins` in `tanstack/internals.ts` changes two methods of the live queries that read our collections. The revision is NaN while partners are awaited, so the loop ends, and their arrival resumes the step. An aborted request settles its demand, since its replacement has loaded every key.

The review proposed to answer the list with a promise instead. By reading, that would not help a list of an eager collection that joins an on-demand one, since its requests never reach the adapter.

Neither fault has been reported to TanStack DB.

## Cost

The adapter relies on three more of TanStack DB's undocumented methods.

## Test

In `clients/typescript/test/live/collection-forms.ts`: "random lists are right through commits, beside a screen with all cards", which never ends without the first fix, and "a list with a subquery opens although its keys change at once, as they do if its rows are held".
