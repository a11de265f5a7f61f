# A derived key that the database's encoding lacks failed reads for ever

## How it showed

In a `LATIN1` database, `lower(email) = '😀'` got a 503 for ever, and so did clients whose keys were read with it (`query/search-for-an-emoji-fails-other-clients`, `access/untranslatable-key-fails-reads-for-ever`).

## Cause

After a read fails, the engine drops the keys that are not valid input. It took any text to be valid for a prefix, a change of case, or a jsonb name or path.

## Fix

Those keys are checked as text, together with the names in a jsonb path. A key that the database cannot hold has no rows.

## Cost

None.

## Tests

`reads_and_the_stream_print_alike` in `sv-postgres` now reads such a key of each form beside a good one.

## Second reading

I read the check for each form of key, and found none that it leaves out. Both scripts pass. Nothing was changed.
