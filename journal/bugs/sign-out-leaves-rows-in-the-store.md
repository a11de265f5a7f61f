# Signing out left rows in PGlite and in SQLite

Models' reviews of devices and of public reports found these at `abec9e5b`.

| script | how it showed | cause |
|---|---|---|
| `devices/sign-out-leaves-the-rows-in-pglite` | After `await client.refresh()` and a redirect, all 2,000 rows were still in PGlite. | `refresh` waited only for a device's store. The withdrawal was merely queued in the `Saver`. |
| `devices/sign-out-after-an-offline-start-erases-nothing-yet` | `refresh` resolved although SQLite failed every deletion. | A client that had never had a token had no session to erase. Only the next session's sweep removed the rows, and nobody waited for it. |
| `public/signing-out-leaves-rows-in-the-sqlite-file` | 99% of the rows could be read from the file. | By default, SQLite only marks deleted pages as free. |

## Fix

`refresh` waits for all three ways in which rows leave a store: the `Saver`, the former session's erasure, and the present session's sweep. It tries a failed one again, and rejects if that fails too. It also waits for a store that is still loading, which may have the former user's rows.

The SQLite store sets `secure_delete` and `journal_size_limit = 0`, and truncates the write-ahead log whenever it removes an owner. `secure_delete` does nothing for pages that an earlier build had freed, so the erasure of a user's rows also fills the free pages with a blob of zeros and deletes that. `VACUUM` would have done the same, but it may renumber the rows of the app's own tables in that file.

## Cost

`refresh` now rejects if the store cannot even list its owners, since rows may be left. SQLite writes each freed page once more, and makes a checkpoint for each kept query or pending write that it removes.

## Limits

The pragmas are optional, since a driver may refuse them. A checkpoint cannot truncate the log while another connection reads. PGlite's files, like any Postgres's, keep deleted rows until their pages and log are reused.

## Tests

`saving.test.ts` has two that begin with "`refresh` waits", and `device.test.ts` has "`refresh` after a start with no token". `sqlite.test.ts` searches the files in three journal modes.
