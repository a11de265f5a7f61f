# At an upgrade, the doctor listed admitted tables among the withheld ones

Found by a second model's reading of the fix for [withheld tables](upgrade-opens-a-table-that-was-withheld.md), in an upgrade from `e2cbe868`.

- **How it showed.** The doctor said that the engine may not publish tables that were admitted and not yet used. The operator could not tell them from those that were withheld.
- **Cause.** It read the admissions only from a schema of its own version.
- **Fix.** It reads them from any schema that the engine may call. That costs one query.
- **Test.** `an_upgrade_does_not_report_an_admitted_table_as_withheld`, in `crates/postgres/tests/source/withheld.rs`.
