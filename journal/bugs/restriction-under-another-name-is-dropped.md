# A restriction under another name was dropped

A model's review of the known issues at `e2cbe868` found this. Its script is `admitted/restriction-under-another-name-is-dropped`.

## How it showed

A proxy that wrote `filter=` for `where=` got every row, and one that wrote `fields=` got every column. `SHAREDVIEW_TABLES` left every table open.

## Cause

The checks of unknown parameters and variables knew misspellings, and no synonyms.

## Fix

A parameter gets a 400 if it is a common word for `where`, `columns` or `limit`, and the request lacks the real one. A node does not start if an unknown `SHAREDVIEW_` variable speaks of tables, origins, scans, an issuer or an audience, and the real variable is unset.

A word that is not on those lists is still ignored. Refusing every unknown parameter would close that, but Electric's clients and applications add their own, and the manual allows it.

## Cost

An application must rename a parameter of its own that is called `filter`, `fields`, `top` or the like, if it reaches the engine.

## Tests

`a_restriction_under_another_name_is_refused_unless_the_real_one_is_there_too`, in [`slips.rs`](../../crates/sharedview/tests/protocol/attacks/slips.rs), and six more names in [`flag_values.rs`](../../crates/sharedview/tests/protocol/flag_values.rs).

## Second reading

It found that [`project_id` was refused too](own-parameter-is-taken-for-a-synonym.md), which is fixed.
