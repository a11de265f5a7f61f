# Spellings

**The problem.** `E'\v'` was the letter `v` here, and a vertical tab in Postgres. The random filters had never drawn it: they vary the meaning of a filter, and write each constant in one way.

So `spellings.rs` enumerates instead. It tries every escape, every pair of 32 awkward pieces in seven kinds of quotes, every number of up to four characters, every run of up to three symbols between five
pairs of operands, every name of a type in nine forms, and every single edit of each sample value. Whatever we accept, Postgres must accept too and give the same value for.

| on Postgres 18 | tried | the parser's own tokenizer: agree | disagree | our lexer: agree | disagree |
|---|--:|--:|--:|--:|--:|
| strings | 25,324 | 10,174 | 70 | 13,504 | 0 |
| numbers | 133,919 | 5,073 | 878 | 6,592 | 0 |
| operators, comments and spaces | 56,893 | 4,809 | 20 | 5,694 | 0 |
| names of types | 21,173 | 772 | 582 | 772 | 0 |
| edited values | 97,861 | 11,559 | 1 | 11,559 | 0 |

Only `\v` gave another *value*. The other disagreements were spellings that Postgres refuses, such as `a!=-1`, `1or true` and `E'\u+0e9'`. The last two rows were mended outside the lexer.

**My wrong guess** was that `\v` only needed its value corrected. Postgres 15 and 16 read it as `v`, and 17 as a vertical tab, so the old answer was right on half of the supported versions.
Planning does not know the server's version, and so it is refused. So is an escaped byte outside ASCII, whose meaning depends on the database's encoding.

**Why a lexer of our own.** The library's tokenizer serves a dozen dialects, and has decoded a string by the time that we see it, so `\v` could not even be refused. One patch already split the operators that it
joined. Postgres's own parser can be linked, but it is a large C library of one version, and it would replace the limits that keep a hostile filter from overflowing the stack. The lexical rules are one section
of the manual, and took about 300 lines. With them came `U&'…'`, strings that continue on the next line, `1_000` and `0xff`. The library still does the parsing.
