# Two expired tokens ended a long first sync

A model's test of the clients saw this, and a second model's reading of the client's refusals traced it. Its script is `two-expiries-end-a-first-sync`.

## How it showed

The second and the fifth page of a first sync each got a 401 for a token that had just expired. `ready` rejected, although the pages between them had been served.

## Cause

A query tries once more after a 401, and takes the second for a verdict. It forgot the first only when it joined the channel.

## Fix

Each page that is served makes it forget.

## Cost and limits

The requests of a refetch that compares rows count as one page.

## Test

In `clients/typescript/test/network.test.ts`: "a first sync goes on although a token expires before each of its pages".

## Second reading

After two expiries, a token of another organization or user got only its own rows, and one that stayed expired ended the sync.
