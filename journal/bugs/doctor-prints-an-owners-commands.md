# A table's name became commands in the doctor's script

## How it showed

`operations/doctor-prints-a-table-owners-commands`. A role that could create a table put a line break in its name. That ended the comment in which `doctor` printed the name, and a superuser's `psql` ran the rest, as SQL or as a shell command.

## Cause

Quoting keeps a name whole in a statement, but not in a `--` comment. The names of publications and roles reached comments in the same way, and any name could forge a line of the log.

## Fix

`sv_model::one_line` writes a quoted name that has a control character as `U&"…"`, which Postgres reads as the same name, and escapes any other control character. It is applied to each piece of text that `doctor` gets from Postgres, to the
message of every error from Postgres, which is how fixes reach health checks and clients, to each line of `explain`, and to each field of the text log.

## Cost

A message of several lines takes one line in the text log.

## Tests

`crates/postgres/tests/source/advice.rs`, and the test in `crates/model/src/printing.rs`.

## Second reading

The findings of `doctor.rs`, `neighbours.rs`, `wal_cost.rs` and their SQL were read for a name that reaches a fix without `one_line`, or after an odd quote. None was found.
