# A refusal shows that hidden rows are large

A model's review of the known issues at `e2cbe868` found this. Its script is `admitted/refusal-shows-that-hidden-rows-are-large`.

**It is still open.**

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

The 400 tells a user that over 2 GiB of rows have some key. Any engine that answers instead must first read those rows to learn that they are hidden, which takes seconds where an empty key takes a millisecond. So the answer's time tells the user the same. [The general proof](page-sizes-show-a-hidden-columns-length.md#proof-that-no-fix-closes-the-leak) has the steps.

A model checked this as a sceptic at `4bf6f264`. The refusal itself could be ended, by a store that filters a group as it reads it, and does not hold it. That would serve the user, and would keep nothing from them.
