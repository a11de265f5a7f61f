# A short manual

## The problem

At `aa53181b`, `docs/` had 46 pages and about 105,000 words. A reader who wanted one feature met it on up to five pages, beside past runs and the rare cases of every mechanism. Repetition had also let pages contradict each other and the code:

| the long manual said | in fact |
|---|---|
| A query cannot return aggregates or joined rows (the README and Limits). | Both existed, with pages of their own. |
| A user may have 100 open requests and 100 queries (Limits, and the client's page). | `access/quota.rs` has 1,000 and 2,000. |
| The file of shapes is read only at start, and a named shape refuses `where` (Troubleshooting). | `SIGHUP` applies it, and `where` narrows the shape. |
| The protocol's page did not mention `pk_index`, `include`, `group_by` or `select`. | A client needs the first to find a row's primary key. |
| `sharedview_drained_shares_total` and `sharedview_delay_seconds` are metrics of ingest nodes. | The HTTP listener and the health check record them. |
| Four metrics of named shapes were listed among those that every engine exports. | An engine without named shapes lacks them, so the test of that list could not pass. |

## What went where

| kind of text | its place |
|---|---|
| What a user must know or do | Fifteen pages in `docs/` |
| Flags and metrics | Generated from clap and from `crates/sharedview/src/metrics.txt` |
| How to run a developer's tool | A new, short README beside the tool |
| The rules for stored formats | `CONTRIBUTING.md`, and a README beside the client's store |
| Policies translated by hand | `examples/policies`, whose script checks them |
| Mechanisms, and rare cases whose only cost is a refetch or a 400 | [`design/`](README.md#designs-in-detail), unchanged |
| Past runs | `results/`, unchanged |
| The list of error messages | Deleted, since nearly every message already gives its fix |

Each statement was kept if a buyer would decide differently without it, or a user would act differently. Sentences were left out, and not shortened.

## Choices

- **The reference is a checked-in page that a unit test regenerates.** A hidden subcommand would put the generator in the release's binary, and parsing `--help` would depend on its layout.
- **The metrics' descriptions are not sent as `# HELP` lines.** That would be the natural use of the list, but it adds up to 10 KB to each scrape. It was not tried.
- **Lists replace most tables.** A table's cells invite fragments, and wide ones are unreadable in a terminal.
- **A convention holds the limit of 30,000 words,** since the manual had grown by about 15,000 while it was meant to shrink.

## A wrong guess

The limit looked so tight that the first draft left out many small, useful facts. It came to about 20,000 words without the reference, so a second pass over the old pages put many back.

## A second reading

A model that had not seen the project read the manual at `75edb5d1`, beside [the promises](promises.md) and fourteen pages of `2b732361`.

- **Shortening had dropped promises of a few words each:** a storm of migrations, a lost store node, a role that can only read, and closing a query without a scan. It had also dropped steps that a user needs, such as restarting Postgres after the doctor's script, and how to get a transaction's id. They are back.
- **The sizing advice was all from the earlier engine.** It now starts from the three loads that this one has run, and marks what is carried over or extrapolated. One rule for each delivery was rejected, since 15,000 clients with twelve queries each cost as much as 150,000 with one.
- **No flag of `2b732361` has gone,** by a comparison of the two binaries' `--help`.
- **Thirty rewritten copies of the demo's shapes file** gave no silent misreading in `sharedview types`. Thirteen gave the expected result, and the other 17 were refused with a cause.
