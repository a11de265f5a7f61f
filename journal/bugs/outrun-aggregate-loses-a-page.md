# An aggregate that hot rows outran could lose a page (fixed)

A model that had not written it found this by reading `a8ad9a56`, minutes after it landed. No release had it.

## How it showed

An aggregate on a channel caught up through a transaction of 24,000 rows, while its subscription also had hot rows. It was sent 16,822 of them, with no refetch, so its totals were wrong from then on.

## Cause

That commit lets hot rows interrupt the wait for a page. But the function that gets the page moved the feed past it, and then waited up to 250 ms to learn whether a refetch would be quick. An interruption in that time dropped the page. If the feed then decided not to give up, it went on after it.

## Fix

That question is asked once the page is in hand, where nothing interrupts it.

## Test

`it_loses_no_page_of_a_large_transaction_while_hot_rows_outrun_it`, in [`aggregates.rs`](../../crates/serve/tests/serve/aggregates.rs), tries twenty speeds of the store on a paused clock. Without the fix it fails with reads of 420 ms.
