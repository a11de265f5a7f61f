# A new `max_offset_age` makes current clients refetch

## How it shows

A model's review of the core at `37179653` found it. Its script is [`cluster/new-offset-age-makes-current-clients-refetch`](../../tests/known-issues/cluster/new-offset-age-makes-current-clients-refetch.mjs).

The operator adds a limit of an hour to the file of shapes, and sends `SIGHUP`. A client whose offset is four seconds old gets a 409 `offset_age`, although its shape has not changed.

## Cause

`OffsetAges::track` notes no positions while there is no limit, so all from before the change count as too old.

Open.
