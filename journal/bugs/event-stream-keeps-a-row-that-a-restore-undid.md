# An event stream kept a row that a restore undid

A model's review of the known issues at `e2cbe868` found this. Its script is `admitted/event-stream-keeps-a-row-that-a-restore-undid`.

## How it showed

After a restore with RAM, Electric's client in SSE mode kept an undone row and lacked a new one. Long polls refetched.

## Cause

That client makes its own offset, by adding `_0` to the text of `global_last_seen_lsn`, so it brought no [witness](../witness.md#event-streams). Nor did the offset of a subset's reply have one.

## Fix

On that client's streams, the witness now follows the digits of the position, as 53 spaces and tabs. `BigInt` and `Number` skip them, and the client sends them back in its offset.

This had been rejected, because a program that parses the position strictly would break. But Electric's client can be told apart: it sends `experimental_live_sse` beside `live_sse`. A stream that asks only for `live_sse`, as the manual shows, is unchanged.
We used no line breaks, which firewalls refuse in a URL, and put the white space after the digits, where no proxy trims it.

A subset's offset now has the witness of the position at which its rows were read. A request for a subset checks the witness that it brings, and hands a false one back, so that the stream refetches.

| rejected | why |
|---|---|
| End the response after each batch of changes. | That is a long poll, and the client gives up on SSE after three short connections. |
| Refuse SSE without a flag. | Every application that uses it would stop at the upgrade. |

## Cost

Each `up-to-date` on such a stream has about 80 bytes more before compression, and the next URL about 105. A program that sends the old name `experimental_live_sse` and parses positions strictly must trim them, or send `live_sse` instead.

## What is left

A client that resumes from a bare `<lsn>_0` still has only the witness in its cursor. That is a hand-written SSE client which does not ask for the white space, or Electric's behind a proxy that drops `experimental_live_sse`.

## Tests

`a_restore_that_only_clients_remember_is_noticed_by_their_witnesses`, in `protocol/witnesses.rs`, now has both kinds of offset. The checker's SSE clients send the white space back, so every test that allows no refetch would find a false mismatch.

## Second reading

Another model repeated the restore behind HAProxy and nginx (`second-reading/restore-behind-proxies`). Electric's client 1.5.28 and TanStack's collection, eager and on demand, all ended with Postgres's rows. Release 1.0.14 opened no event stream under Node, so it has no verdict.

In [the runs on a real subscriber](restored-subscriber-passes-the-proof-of-continuity.md#second-reading), about 800 padded offsets went through those proxies. A client with subsets refetched after a restart of Postgres, once there and once in a later run, as the guarantees allow. One did on `e2cbe868` too, and none did in a run with more subsets and no such restart.

The checker's changed rule is as strict about the position, and demands the very witness of a padded offset. After a subset's offset it accepts any witness or none, since the token is opaque. A wrong one would show as a refetch, but a lost one would not.
