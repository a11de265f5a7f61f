# Refused requests made Postgres describe a table without limit

A model's test of the operator's tools at `a105ae6d` found it, with `runbooks/two-words-make-a-refusal-read-postgres`.

- **How it showed.** Each request with `where=id = 'several rows'` was refused, cost no budget, and had Postgres describe the table twice.
- **Cause.** A refusal with those words makes the leader look for a new unique index, and a refusal quotes the filter. A shape that really lacked an index did the same for each of its clients.
- **Fix.** The leader looks at a table ten times in a row at most, and then once a second. That bounds both cases, so the words are still searched for.
- **Cost.** While a table's requests are being refused that often, a new index can take a second to count.
- **Test.** `refused_requests_have_a_table_described_only_about_once_a_second` in the protocol tests.

## Second reading

The code was read, and no fault was found beyond the cost above.
