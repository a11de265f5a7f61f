# The doctor's SQL for a new role stopped the engine

A model's review of the operator's tools at `e2cbe868` found it, with `operator/doctors-sql-for-a-new-role-stops-the-engine`.

- **How it showed.** Preparing a second role dropped the running engine's schema. The engine stalled, and every client refetched afterwards.
- **Cause.** A schema that the role could not use counted as missing.
- **Fix.** The schema is inspected through the catalog, and a sound one gets only grants. Where it must be replaced, the finding says so, and has no SQL while an engine holds the slot.
- **Test.** The first two in `crates/postgres/tests/source/grants.rs`.
- **Cost.** To replace a schema, stop its engine first. `--install-sql` still replaces it at any time.

**Second reading.** A second model read the fix, and found no fault.
