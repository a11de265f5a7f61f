# A page of another site read `dev`'s rows from the browser's cache

## How it showed

`access/dev-database-readable-through-browser-cache`.

## Cause

`dev` refuses another site by its `Origin` header, which a `no-cors` request lacks. The browser stored that response, and gave it to the page's next request without asking the node.

## Fix

No response of `dev` may be stored. It also refuses a request that the browser marks as `cross-site` and `no-cors`, so such a page cannot make it read a table either.

## Cost

In development, a browser downloads a first sync again on each load.

## Tests

`dev::dev_serves_with_no_flag_but_not_to_pages_of_other_sites`.

## Second reading

Read where a response can be marked `public`. There is one place, and it follows the new rule. No browser was run. Nothing broke.
