# A window that grew after new statistics was refetched

A model's check of a record of clients' requests at `e2cbe868` found this. Its script is `record/window-that-grows-after-new-statistics-is-refetched`.

## How it showed

A client came back after a new index, and grew its window from 500 rows to 510. It got a 409, and downloaded all 510. No row was wrong.

## Cause

The larger window was admitted as a new client, so on the best access paths. It was then refused at any position before the last revision of statistics, even if that had changed no path.

## Fix

The larger window chooses its paths as a resume does, and so stays on the smaller one's until the client has passed the revision. If those cannot be read, the client refetches.

## Tests

`a_window_grows_from_before_a_revision`, in the end-to-end tests. Its first version had a query whose paths the revision did not change, and so waited in vain.

## Second reading

Another model read the fix and found no fault. It ran no script of its own.
