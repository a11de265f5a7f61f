# The layers of `http`

## The problem

`http` had 49 files, most in one folder, with circles of imports through `api`, `problem`, `reply` and `access`. Three things were about to be done to it at once: a signature on handles, a witness in offsets, and later an edge role.
A channel's session held the whole `Api`, so the simulation could not run it. To read a shape's place, the session wrote an Electric query string and parsed that again.

## What was done

`b85cd2b0` only moved files. `1dbe4ac9` then cut the circles, and `crates/http/src/lib.rs` lists the layers. Most circles came from three causes:

| cause | cure |
|---|---|
| `Problem` had a variant for each kind of note that Electric's 409 can put on a handle. | One variant carries the handle's text. |
| `access` parsed shapes with the type that also knew Electric's offsets. | `Parameters` holds only text. Electric's protocol reads its own fields from it. |
| A channel was admitted by a method of Electric's `Shapes`. | Both use `Admission`, and `Gate` for credentials. |

Channels lost `lifts` and the offsets of subsets, which only the old package sent. A stream that has loaded subsets gets a 400 on a channel. A 409 was the other choice, but such a client would come back the same way for ever.

**Separate crates were considered and not made.** `Body`, `Problem` and `Framer` would all have become public, and the protocols are too small to gain much in build time. A convention test keeps the files out of circles.

**The session is still a coroutine,** and not a state machine that returns effects. It waits for admissions and for tokens' keys, which are futures of the serve role. The simulation already runs those under a paused clock, so all that had to go was the socket and the jitter of its heartbeat.
`LocalChannels` opens one with no connection.

## What went wrong

Parsing a subset's parts later than before changed which error a misspelt `subset__wher` got. The existing test caught it, and `06eb3c78` mended it.

| test | what became of it |
|---|---|
| `lifts::a_client_that_lifts_checkpoints_itself_is_sent_lifted_changes_on_a_channel` | It went with `lifts`. The test that a lifted handle must refetch on a channel stays. |
| `provisional::a_shape_that_joins_a_channel_with_it_is_sent_whole_rows` | It has the same workload, and now asserts the 400. |

## A URL that is too long

Hyper answers a URL of over 65,534 bytes by itself, with no body and no CORS headers, and has no hook for that. A browser reports a network error, which clients retry for ever.
A lower limit of our own would not help, since longer URLs would still reach hyper's. Rewriting hyper's response on its way out would depend on its wording, and could not let a preflight pass. So a wrapper fails hyper's read once a request's line is too long, and we answer on the bare socket.
It does not watch a request that follows a body, or one whose line arrives in a single read. Hyper then answers and closes the connection, and the retry gets our answer. HTTP/2 has no such place to step in.
