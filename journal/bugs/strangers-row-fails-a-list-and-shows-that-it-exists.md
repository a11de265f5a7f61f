# A stranger's row failed a list, and showed that it exists

A model's review of the known issues at `e2cbe868` found this. Its script is `admitted/strangers-row-fails-a-list-and-shows-that-it-exists`.

## How it showed

A named shape had the filter `author = $1 OR (meta ->> 'level')::int <= 3`, and another user's note had the level `top`. A lookup of that note's id got a 400, and so did its issue with its notes.

## Cause

Any error in a filter ended the query, even if the filter was a permission.

## Fix

A named shape permits the rows of which its own filter is true. A row on which that has no value is now hidden. This covers the errors that Postgres is sure to raise too: a division by zero, an integer's overflow, and a failed cast to a number, a boolean or a uuid. A client's filter, and a proxy's, still fail.

`AND` and `OR` used to report their first error. They now prefer one that is not certain, since that operand might have admitted the row. A subquery that has yet to be loaded is such an error.

## Cost

An operator no longer hears of such a row through a 400, and nothing logs it.

## What is left

- If only the engine fails, as on `0xff` or a date that is not in ISO form, Postgres might admit the row. Hiding it would be a wrong answer, so the 400 stays.
- Leaving a failing row out of a subquery would admit more rows under `NOT IN`, so that stays a 400 too.

We built a version that hides every row on which a named shape's filter fails. It removed both 400s, and gave a wrong answer: with the level `0x2`, Postgres returns the row and the engine returned none. The test that a failing subquery admits no rows failed too. So it was not kept. Reading `0xff` would mend one spelling. The class needs Postgres's own verdict on each such row, which we did not build.

## Tests

[`hidden_rows.rs`](../../crates/sharedview/tests/protocol/attacks/hidden_rows.rs) has them, and the first of those cases as an expected failure.

## Second reading

Six filters with a failing cast, two of them also as windows and counts, were followed through moves and updates. No row was hidden that Postgres returned, and streams agreed with first syncs.

## Proof that no fix closes the leak

It was argued that the 400 is only the promised refusal, since Postgres's row-level security gives the same signal. A model checked that at `4bf6f264`, with the same filter as a policy on Postgres 18. **It is half true.**

| the hidden row's level | a lookup of its id under row-level security | the engine |
|---|---|---|
| `top` | An error that prints `top` | No rows. In a subquery, a 400. |
| `0xff` | No rows | **A 400** |

So a subquery that fails is refused as Postgres would refuse it, which the manual now states as a limit. A value that only Postgres can read is a leak, since the 400 shows that the row exists.

Take two databases that differ in one such value, of which Postgres admits one and hides the other. The engine cannot tell them apart, so it does the same for both:

| it | outcome |
|---|---|
| sends the row | It leaks the row in one. |
| hides the row | It gives a wrong answer in the other. |
| refuses | It shows that the row exists. |
| asks Postgres about the value | The answer is right, and the extra round trip shows that the row exists, though less reliably. It is not built. |
| refuses the shape, whatever the rows | Nothing leaks, but no named shape could use `lower`, `ILIKE` or a cast from text, since a rare letter or spelling can defeat each. |

Even the last leaves [the timing of a lookup](page-sizes-show-a-hidden-columns-length.md#proof-that-no-fix-closes-the-leak), which hints that any hidden row exists. Asking Postgres is the best that could be built. The evaluator would have to pause for a value as it does for a view, and remember the verdict.
