# The campaign excused too much, and had no permissions

A model's reading of the checkers at `e2cbe868` found it.

- **How it showed.** It did not. A refetch passed whatever its reason and however often it came, a 500 passed during any failure, and so did a panic on a full disk. The nodes ran with `--insecure`, so no fault had ever met a token, a named shape, a signed handle, related rows, narrowing, `now()` or a change of shapes.
- **Fix.** [The design](../design/checks.md#the-checker) has the rules. A migration with the triggers off still excuses every client, as the manual says, but only as a new epoch. For a role with no triggers it excuses only the table's readers.
- **Tests.** `tools/testing/checker/tests/answers.rs` damages records. `tools/testing/faults/src/access/planted.rs` gives a real engine a wrong claim, a wrong relation, a slow clock, a change that changes nothing and unsigned handles, and has a client narrow too little. The judge must find each, and object to no other client.
- **Cost.** A round has about 70 more clients. Tables that no query joins are now replayed apart, so judging takes about as long as before.

**What failed on the way.** The first count allowed one refetch for a change of a composite type, and a round had five. Each write that is open across it costs one more, as [the design](../design/migrations.md) says. The manual said so only of enum labels, and now says it of both.

**Still not judged.** No token expires or is renewed, and there are no tickets or quotas. The guards are not tried against a single process. Refetches are not counted in a storm of migrations. The checker does not read `sort_key`.
