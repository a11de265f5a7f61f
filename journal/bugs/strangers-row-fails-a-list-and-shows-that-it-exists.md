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

[`hidden_rows.rs`](../../crates/sharedview/tests/protocol/attacks/hidden_rows.rs) has them, and a date that is not in ISO form as an expected failure.

## Second reading

Six filters with a failing cast, two of them also as windows and counts, were followed through moves and updates. No row was hidden that Postgres returned, and streams agreed with first syncs.

## Proof that no fix closes the leak

**This proves only that timing leaks.** The 400 [has a fix](#a-fix-exists). `0xff` no longer causes it, and `Jan 5 2024` cast to a date still does.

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

## Fewer values are undecided

A review of the known issues at `abec9e5b` asked for another attempt. Most values that gave the 400 turned out not to need Postgres. It fails on them too, and the engine had only not known that: `n/a` or `0000-00-00` cast to a date, `1e5` cast to an integer, and text that is not JSON cast to `jsonb`.

[`odd_text.rs`](../../crates/model/src/value/odd_text.rs) now looks again at a text whose cast has failed, so a cast that succeeds costs nothing more.

- It reads `0xff`, `0o7`, `0b1` and `1_000`, and skips a vertical tab. Every cast to an integer or a boolean is now decided. A boolean beside a vertical tab used to be hidden wrongly.
- It establishes that Postgres has no value for malformed JSON, an array with no braces, a time with no digit and none of its seven words, an impossible ISO date, or a float that is out of range.
- `jsonb_array_length` of another type, a negative length in `substring`, field 0 in `split_part`, and NaN cast to an integer are certain errors too.

[`odd_texts.rs`](../../crates/query/tests/query/odd_texts.rs) compares about 30,000 texts with Postgres 15 and 18. A value must be Postgres's, and a certain error must be an error there.

**Cost.** Postgres 15 fails on `0x2`, and the engine reads it as 2, as it already did in a filter's own text. So on 15 it may send a row on which Postgres raises an error, and which any later version returns. Knowing the version would have changed every plan's digest, and so cost a refetch. More rows are now hidden in silence, where an operator used to hear of a 400.

## A fix exists

The 400 is left for a date, time or interval that has digits and is not in a form that the engine reads, for a malformed array in braces, for a few floats such as `0x1p3`, for an overflow of a float or a time, and for [the other extreme values](../design/queries.md#errors-in-a-row).

Asking Postgres would end it for all but a row that takes too much work. We did not build it. The design:

1. An undecided call gives its function and arguments in place of an error, and the task pauses as it does for a view that is not loaded.
2. The serve node sends them to the ingest leader, which evaluates them in a read-only statement. That is a new call between nodes.
3. The node keeps the verdict in a bounded cache that the evaluator can read. A store's filter already passes on a row that it cannot decide.

It also needs a rule for texts such as `today` or `1/2/2024`, whose value depends on the clock or on `DateStyle`, since every node must give one stream.

## Two wrong verdicts

A model's review of that change found two texts that Postgres reads, and that the engine now took for certain failures. So a list silently lacked a visible row, where it had had a 400.

- `cast-to-an-array-with-a-backslash-hides-a-visible-row`: in `{Jan\ 5\ 2024}`, the engine cast the part before the backslash. It now leaves an unquoted item with an escape undecided. `abec9e5b` had this for `{-\1}`.
- `cast-to-jsonb-with-serdes-key-hides-a-visible-row`: the JSON library fails on a valid object whose first key is `$serde_json::private::RawValue`. A failure is now certain only if the text also fails with `_` for each `$`. A check of the syntax alone was tried first, but it accepts `\u0000`, which Postgres does not.

[`odd_texts.rs`](../../crates/query/tests/query/odd_texts.rs) compares both with Postgres. Such rows give the 400 again. Nobody else has read these two fixes.
