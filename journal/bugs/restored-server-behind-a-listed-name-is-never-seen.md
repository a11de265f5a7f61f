# A restored server that took a listed name was never seen

A model's review of restores at `e2cbe868` found this. Its script is `restores/restored-server-behind-a-listed-name-is-never-seen`.

## How it showed

The URL listed a primary and a standby. A restored server took the standby's name and was promoted, while the former standby kept running. The engine went on serving the old primary's rows as live. Once that was stopped, it said that no host was a primary.

## Cause

The engine asked each host what it was on one connection, which it kept for ever. That connection still led to the machine that had once had the name.

## Fix

Each polling connection is replaced after 5 s. The followed primary's own address was already checked that often.

## Cost

Each ingest node makes one more connection to each listed host every 5 s.

## Tests

`a_server_that_takes_the_name_of_a_standby_that_is_still_running_is_seen`, in `end_to_end/strangers.rs`.

## Second reading

Another model found that [the promotion of a standby with no free connection went unnoticed](full-standbys-promotion-goes-unnoticed.md), and fixed that.
