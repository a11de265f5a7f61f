# A shape that was handed over opened under the next user's token

**Found by** a script of [an earlier review](../promises-at-6df271de.md), after which the script and the protocol were both changed to allow it. A model's review of the core under faults at `abec9e5b` confirmed it, with `core/handed-over-shape-opens-under-the-next-token`.

**How it showed.** A shape was waiting for its first rows when its client sent another user's token, and its serve node was lost. In 16 of 36 cases it opened with the second user's rows, under the same id. One process gives a 409.

**Cause.** The edge keeps each shape's latest warrant for the next node. Only a handle told that node whose the shape had been, and this one had none yet.

**Fix.** The edge compares the two warrants as a worker does. If they differ, it gives the shape the offset that a worker gives it, which every node refuses with a 409. The protocol has its stronger promise again. It costs one comparison for each renewal.

**Test.** `a_shape_with_no_rows_yet_is_not_opened_for_the_next_user_after_a_handover`.
