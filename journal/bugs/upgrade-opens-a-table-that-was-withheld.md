# An upgrade opened a table that was withheld

A model's review of the operator's tools at `e2cbe868` found it, with `operator/upgrade-opens-a-table-that-was-withheld`.

- **How it showed.** The operator deleted a table's lines from the doctor's SQL. The SQL for the next upgrade had them again, after 5,000 others, and the table was served.
- **Cause.** Nothing told a withheld table from a new one.
- **Fix.** The doctor offers a table once. Its SQL, and each upgrade, record the highest oid so far in a comment on `admitted`. For older tables, the grant, the admission, `BYPASSRLS` and membership of the owner are printed as comments. At an upgrade, and in a restored copy, every table counts as older. A role that has yet to get its rights on the schema is granted what another engine's role can read, or else what is published.
- **Test.** `crates/postgres/tests/source/withheld.rs`.
- **Cost.** A table that was created before an upgrade, a restore or a new installation, and not yet admitted, must have its lines uncommented.

A new table is offered again until some admission or upgrade has run. Comments for all tables would close that, but would break the documented way to add a table. A new table for the record would have stopped subscribers to `FOR ALL TABLES`.

**Second reading.** It found three faults: with [a lost schema](doctor-forgets-what-was-withheld-with-the-schema.md), with [a lost publication](doctor-leaves-synced-tables-out-after-a-lost-publication.md), and [at an upgrade](doctor-calls-admitted-tables-withheld-at-an-upgrade.md).
