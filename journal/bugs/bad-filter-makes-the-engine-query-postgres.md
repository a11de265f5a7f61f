# A bad filter makes the engine query Postgres

**Open.** A model's review of the core at `a105ae6d` found this. Its script is `engine/bad-filter-makes-the-engine-query-postgres`.

## How it shows

A user sends the filter `"several rows" = 1`, and gets a 400. Each such request has the leader describe the table twice, with no quota. Another misspelt column causes no query. The script passes on `ccd6d130`.

## Cause

A node [reads a table's unique keys again](new-primary-key-ends-queries-that-need-the-old-one-unique.md) before it refuses a query for want of one. `QueryError::may_lack_unique_key` recognises that refusal by two words in its message, which can quote the client.
