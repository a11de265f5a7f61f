# After the publication was lost, the doctor's SQL left every synced table refused

Found by a second model's reading of the fix for [withheld tables](upgrade-opens-a-table-that-was-withheld.md), which caused it. Script: `withheld-table-offered-again`.

- **How it showed.** The publication was dropped under a role that owns nothing. After the doctor's SQL the engine started, and the tables that it had synced got a 400.
- **Cause.** Only the publication records the admission of a table that has been used, so each looked withheld.
- **Fix.** While no engine's publication exists, the doctor admits the tables whose former replica identity is on record. A table that was dropped from the publication has lost that record.
- **Test.** `a_lost_schema_or_publication_changes_nothing_about_what_is_synced`, in `crates/postgres/tests/source/withheld.rs`.
- **Cost.** A table is admitted again if it was dropped from the publication, and the publication was lost before the engine had put its identity back.

The line is still a comment for a table that had `REPLICA IDENTITY FULL` before it was synced, beside another engine, or once the publication has been made again.
