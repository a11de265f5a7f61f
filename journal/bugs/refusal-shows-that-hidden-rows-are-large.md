# A refusal shows that hidden rows are large

A model's review of the known issues at `e2cbe868` found this. Its script is `admitted/refusal-shows-that-hidden-rows-are-large`.

**It is still open. [A fix exists](#a-fix-exists), and has not been built.**

## How it shows

A user's own issue, with its notes, gets a 400 if the notes that they may not see take over `--group-bytes`, which is 2 GiB by default.

## Cause

The store holds a key's rows whole, for all users, and refuses a group that is too large.

## What we considered

None of these was built.

| option | why not |
|---|---|
| Answer 503 with no detail | It tells the same, and the client retries for ever. |
| Take the group for empty | It is a wrong answer if any of its rows is visible. |
| Read only the visible rows from Postgres | The store could not take those back to an earlier position, or follow them when a subquery flips, without a new kind of group for each filter. |

## Test

`known_issue_hidden_rows_count_towards_the_limit_on_a_group`, in [`hidden_rows.rs`](../../crates/sharedview/tests/protocol/attacks/hidden_rows.rs).

## Proof that no fix closes the leak

**This proves only that timing leaks.** The 400 is a surer signal than a time, and it also takes the user's own rows away.

The 400 tells a user that over 2 GiB of rows have some key. Any engine that answers instead must first read those rows to learn that they are hidden, which takes seconds where an empty key takes a millisecond. So the answer's time tells the user the same. [The general proof](page-sizes-show-a-hidden-columns-length.md#proof-that-no-fix-closes-the-leak) has the steps.

A model checked this as a sceptic at `4bf6f264`. The refusal itself could be ended, by a store that filters a group as it reads it, and does not hold it. That would serve the user, and would keep nothing from them.

## A fix exists

A review of the known issues at `abec9e5b` asked for it. We read the code and wrote this design, but made no attempt to build it.

The store refuses in `take`, in [`intake.rs`](../../crates/store/src/replica/intake.rs), while it copies a group from Postgres. It then knows only the table and the key. Filtering there is not enough, because every user who names that key shares the group, and it must later answer at any position.

1. Give a group an optional filter as part of its name. It is the permission that [`Filter`](../../crates/expr/src/filter.rs) already sends with a read, which has the user's values and no subquery.
2. When a plain group is refused, the reader asks for the filtered one. Its fill streams the key's rows from Postgres, and keeps those that the filter does not reject.
3. The store's writer tests each change under that key against the key's filtered groups. A row that starts or stops passing is an insert or a delete there.
4. If a subquery of the permission flips, the filter changes, so the reader fills another group and compares the two.

That changes the store's directory and a call between nodes. Each user's fill also reads the 2 GiB again, so it must be charged to somebody, and a charge is itself a signal. Raising `--group-bytes` only moves the refusal to the limit on resident rows.
