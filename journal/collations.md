# Ordering text

**The problem.** Most databases sort text in a locale such as `en_US.UTF-8`, and the engine refused `title < $1` in all of them. Windows and subsets made that untenable,
since "by name" is one of the first orders that anybody asks for. A nearly right order is not enough. If the engine and Postgres disagree about two titles, a filter includes a row that
Postgres leaves out, and a client that pages by the last title skips rows or repeats them.

Postgres has no order of its own for a locale. It calls libc or ICU, and both change their orders between releases.

This entry was written from the finished code and its tests, and the table was measured for it.

## The options

Postgres 18 sorted 100,000 different random strings of one to six characters. The table counts the neighbours in its order that another order puts the other way round, first for printable ASCII, and then for
a mixture of Latin, Greek, Cyrillic, Hebrew, Hiragana, Han and emoji. The engine's orders were read from a running node, as subsets.

| the engine sorts by | against glibc 2.36, `en_US.UTF-8` | against ICU 60, `und-x-icu` |
|---|--:|--:|
| Bytes | 36,118 / 39,314 | 39,401 / 31,459 |
| ICU4X 2.4, which is Unicode's algorithm in Rust | 36,777 / 24,000 | 0 / 307 |
| The same glibc's sort keys (`wcsxfrm`, called from a script) | 507 / 4 | |
| **The same library's comparison, and then bytes** | **0 / 0** | **0 / 0** |

- **One built-in library** would need nothing installed. But it is no closer to glibc than bytes are for ASCII, and it is close to ICU without being equal, which is worse than a refusal because nobody would notice.
- **Sort keys** would let the store compare bytes, as it does for every other type. glibc's keys disagree with its own comparison, so a key holds the text itself, and comparing two calls the library.
- **Asking Postgres to sort** is exact, and was not built. It costs the source a query for each client, and cannot judge a change as it passes in the log.
- **Loading the source's library** is exact, and was chosen. Its price is that the operator must provide the library, and that the project has its only unsafe code.

## Proving that it is the same library

A node uses a library only if it reports the version that Postgres reports, and also sorts a fixed sample of 6,870 strings as Postgres does. Neither test is enough alone.
A distribution can patch a locale without changing glibc's version, and two releases of ICU can report one collation version. And no sample holds every string.
So "proved" means that these two tests passed, and is not a proof about all strings. The end-to-end test has a node whose `en_US` has Czech rules, and one whose glibc claims another version. Both are refused.

The sample has every character of the most used alphabets, and only a spread of the rest, because glibc is slow on characters that it has no rule for and the source must sort the sample too.

ICU is found at run time, so one binary works with whichever release the source has, and where there is none. glibc cannot be loaded twice, so the node must run on the source's version.
That is why the released binary is not static.

## When the order changes

Postgres changes its libraries only by restarting, and a restart begins an incarnation, which ends every plan that relied on a report. So the source is asked once for each collation and incarnation, and nothing has to watch for a change.
An order's identity, which includes the version and a hash of the sorted sample, is part of a plan's digest and so of the handle. After an upgrade of the source's library, exactly the clients that order text refetch.
The order of bytes adds nothing to the digest, so that all other handles survived this change.

A node that lacks the library answers 400 to a new client, but 503 to one that already has rows, since another node evidently had it.

## The way out

A managed Postgres often has a glibc that nobody can match. Falling back silently would give wrong answers, so the approximate order must be asked for, by `COLLATE sharedview.unicode` in the query or `--text-order unicode` on the node.
The flag replaces even the orders that could be proved. Otherwise two nodes with different libraries would give one query two orders.

## One row could stop a node

Both libraries can take time in proportion to the square of a text's length: ICU over a run of combining marks, and glibc over a run of anything but the letters that it knows. A comparison cannot be interrupted, and any user who can write a title
could supply such a run. A limit on length would have refused honest long texts. So a text fails only if a whole block of 2 KiB has nothing but such characters, and glibc is asked which characters those are.
Shorter text that was made for the purpose can still be slow, which [the documentation](design/queries.md#what-it-costs) says.
