# A passing refusal erased the device's rows

Models found both at `abec9e5b`, one as a new user and one from public reports.

| script | how it showed | cause |
|---|---|---|
| `adopter/expired-token-erases-the-devices-rows` | A phone woke, and `token` gave its cached token for 2 s. It then had 0 of 5,000 rows offline. | The core withdrew a query at its second 401, and the store dropped it. |
| `public/gateways-brief-403-erases-the-cache` | A rate limit's 403 for 15 s erased 8 of 8 kept queries. | The cache took any `error` for the engine's answer. |

## Fix and cost

[One rule](../when-rows-go.md) says which refusals take rows away. A query whose token is refused is now `behind` with its rows, where it was an `error` with none, and its `error` comes after about 5 s. A proxy's 401 with `Retry-After`, or for an expired token, makes the client ask for the ticket again.

## Tests

`network.test.ts` has "a token that has expired" and "a token that keeps being refused". `cache.test.ts` has four that end in "erases no kept query". The seeded runs of `simulation.test.ts` and `cache.test.ts` each have a rough kind, in which tokens are refused.

"A query whose proxy has refused a ticket" expected the rows to go while the engine's secret was being changed. It now expects them to stay, with no refetch.
