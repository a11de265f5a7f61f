# A dead connection used up its user's quota

A model's test of channels at `e2cbe868` found this. Its script is `channels/dead-connection-uses-up-the-users-quota`.

## How it showed

A client with 600 queries changed its network behind a proxy. Its resume got 429s, and the queries lost their rows.

## Cause

The proxy kept the former connection open, and each of its shapes still counted towards `requests_per_user`.

## Fix

A client sends one random name, `client`, in each `open`. A node ends any former channel of that name before it authorises the shapes. Older nodes ignore the field.

Pings would not have reached a channel by POST. Counting equal shapes once would have let a user hold 200 times as many.

## Cost and limits

A node keeps each name while its channel lasts. Whoever knows a name can make that client resume.

A reloaded page, a tab that takes over and a client of `e2cbe868` do not have the name, so their former channel counts until the proxy closes it. So does one whose proxy has stopped reading, until the node's write fails. To keep the name on the device was weighed, and not built: two live tabs that had one name would end each other's channels in turn.

## Tests

`crates/sharedview/tests/protocol/attacks/channels.rs`: `a_clients_next_channel_frees_the_requests_of_its_former_one`. `clients/typescript/test/network.test.ts`: "all of a client's links have one name, which no other client has". In `tabs.test.ts`, "a reloaded page has the node end its former channel" is expected to fail.

## Second reading

Another model tried to end a channel as another user. That takes the exact name, which is random, travels only in the channel's frames, and was in neither the node's log nor its metrics. Given the name, it cost the client one reconnect, and no rows. A client of your own must not use a name that can be guessed.
