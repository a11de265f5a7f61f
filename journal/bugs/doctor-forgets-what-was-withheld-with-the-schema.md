# The doctor opened a withheld table once the engine's schema was dropped

Found by a second model's reading of the fix for [withheld tables](upgrade-opens-a-table-that-was-withheld.md). Script: `withheld-table-offered-again`.

- **How it showed.** After `DROP SCHEMA sharedview CASCADE`, the doctor's SQL granted and admitted every table, and the withheld one was served.
- **Cause.** The doctor took a database without the schema for one that had been offered nothing.
- **Fix.** The publication `sharedview_facts` outlasts the schema, and shows that the tables were offered.
- **Test.** `a_lost_schema_or_publication_changes_nothing_about_what_is_synced`, in `crates/postgres/tests/source/withheld.rs`.
- **Cost.** A table that was admitted and never used must then have its line uncommented.

After `uninstall`, or a restore without the schema and the publications, every table is offered, as at a first installation.
