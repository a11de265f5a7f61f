# `shapes check` passed shapes that no client could get

Found by a model's review of the permissions at `e2cbe868`. Its script is `permissions/check-passes-shapes-that-cannot-be-served`.

## How it showed

A shape named `tasks:mine` got a 404, and one with `{ request = "handle" }` a 400, though both had passed the check.

## Cause

The name in the path was not decoded. The check did not compare a request's names with the protocol's, or plan the shape as a client narrows it.

## Fix

The path is decoded. The check, which a node also runs on a new or changed shape, fails a reserved name and a `queryable_columns` that does not parse. Names that work today, such as `secret` and `select`, stay free.

## Test

`a_shape_is_served_whatever_its_name` and `the_check_fails_a_shape_that_no_request_could_ask_for`, in `crates/sharedview/tests/protocol`. Both failed before.

## Cost

A shape with a `%` and two hexadecimal digits in its name must now be asked for with `%25`, as our client already did.

## What is left

A missing column in `queryable_columns` passes if `columns` is given too. The shape is served, and a filter on that column gets a 400 that names it.
