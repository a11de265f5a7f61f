# A sort panicked in Canadian French

## How it showed

A subset or a window that was ordered by `"fr-CA-x-icu"` killed a node (`query/ordering-in-canadian-french-panics`). The test then showed the same cause in a collation with `ka-shifted`, which Thai has by default.

## Cause

ICU's comparison skips the prefix that two texts share. Where accents are read backwards or punctuation is shifted, what a mark weighs depends on that prefix, and the comparison is not transitive. Rust's sorts panic on such a comparison.

## Fix

In those collations, rows are sorted by ICU's sort keys, which are a total order. A filter's `<` still uses the comparison, as Postgres does. The two can disagree, so a range in such a collation is not used to seek.

They disagree only on texts that differ in runs of marks and ignorable characters. There Postgres's own order depends on its plan and on the order of its input.

## Cost

Sorting in those collations makes two sort keys for each comparison, and a further page reads from the start of the order. Neither has been measured.

## Tests

`rows_are_in_a_total_order_even_if_they_differ_in_marks_and_ignorable_characters` in `sv-query`.

## Second reading

I looked for a cycle in 29 ICU collations and three of glibc, with hundreds to thousands of random sets of texts in each. They had contractions, marks, kana, jamo, Thai, Tibetan, digits and ignorable characters.
There was none, and the script passes.
