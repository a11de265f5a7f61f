# A new `max_offset_age` made current clients refetch

A model that tested the cluster at `37179653` found this. Its script is `cluster/new-offset-age-makes-current-clients-refetch`.

## How it showed

An operator added `max_offset_age = "1h"` by `SIGHUP`. A client whose offset was four seconds old had to refetch.

## Cause

A node noted its positions only while there was a bound, so every earlier offset counted as too old.

## Fix

It now always notes them. With no bound, the notes get sparser as they age, so some hundreds cover any bound that may come.

## What is left

Those notes are only in memory. If the bound first comes with a restart, clients can still refetch once. It has an expected failure in [`tokens.rs`](../../crates/sharedview/tests/protocol/attacks/tokens.rs).

## Test

`setting_that_age_makes_no_recent_client_refetch`, in [`tokens.rs`](../../crates/sharedview/tests/protocol/attacks/tokens.rs).
