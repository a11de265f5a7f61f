# A scan that nobody had asked for blocked the application

A model's review of live queries at `e2cbe868` found it, with `live/hidden-scan-of-a-table-blocks-the-application`.

## How it showed

Under `--refuse-scans`, a shape of 20 rows made Postgres read 8,000,000. An `ADD COLUMN` queued behind that statement, and the application waited 5 s for a row.

## Cause

After 512 empty groups a serve node asks for a directory of the table's keys, which is made by `SELECT DISTINCT`. The request ignored the flag, and the statement kept its lock for up to 30 s.

## Fix

A serve node asks for no directory of a table that it may not scan. While a scan runs, another connection asks every 100 ms whether a session waits for one of its locks, and cancels it if so. The store tries again after its usual pause. The manual now describes the scan.

## Cost

Under `--refuse-scans`, empty groups are read from Postgres by their index, unless `--allow-scan` names the table.

## Tests

`a_scan_of_keys_gives_way_to_a_migration` in `crates/postgres/tests/source/reads.rs`, and `empty_groups_lead_to_no_directory_of_a_table_that_may_not_be_scanned` in `crates/serve/tests/serve/unreadable.rs`.

## Second reading

A model read the change and found no fault, but ran no case of its own. Under `SET role` the cancellation may be refused, and the scan then ends only when Postgres notices its closed connection.
