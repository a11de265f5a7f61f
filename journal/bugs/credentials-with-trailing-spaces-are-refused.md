# A credentials file with trailing spaces was refused

Found by a model's review of files as people save them at `e2cbe868`. Its script is `reported/credentials-with-trailing-spaces-are-refused`.

## How it showed

A NATS `.creds` file that was copied from a terminal got "cannot parse user JWT".

## Cause

The NATS client's parser allows nothing but a line end beside a marker.

## Fix

Each line is trimmed first.

## Test

`a_credentials_file_is_read_as_people_save_it` in `crates/jetstream/tests/servers.rs`, which failed before.

## Cost

None.

## Second reading

A second model read the change, and found no fault in it.
