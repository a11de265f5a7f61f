# One slow client stopped other users' moves

**Found by** a model's review of the design at `abec9e5b`. The scripts are `design/slow-client-holds-up-other-users-moves` and `design/slow-phone-keeps-its-users-other-devices-from-opening`.

**How it showed.** A phone with 300 queries was sent a large change while they were reading. Another user's grant and a third's revocation then took 30 s, against 10 ms. After a restart, a slow phone kept its user's laptop from a first sync of one row for 17 s or more.

**Cause.** A query reads inside its channel's task, and holds a turn meanwhile: one of the worker's 256 for moves, or of the user's two at the source. The task did not poll its queries while it waited for the socket.

**Fix.** `Channel::during` polls them through every other wait. [The design](../loops-that-never-stop.md) has the options and the cost, which was below the noise.

**Tests.** `a_client_that_does_not_read_keeps_no_turn_and_misses_nothing` and `a_blocked_channel_keeps_no_other_client_from_planning_a_long_filter` fail with `BUG=blocked-channel-keeps-its-turns`, as does one seed in eight of the simulation's users.
The second replaces a test of the planner's own task, which is gone. It first had four queries, and sometimes passed with the bug, because a busy machine planned them all within one poll. It now has 31.
