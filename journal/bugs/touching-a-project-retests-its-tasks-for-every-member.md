# Touching a project retests its tasks for every member (open)

Found by a model's test of the core at `e2cbe868`. Its script, [`core/touching-a-project-retests-its-tasks-for-every-member`](../../tests/known-issues/core/touching-a-project-retests-its-tasks-for-every-member.mjs), is expected to fail. The cause comes from reading the code, and no fix has been tried.

- Harm: 60 live clients got nothing for 29 of 30 s, with no fault and no change to any result. Control: 0.2 and 0.4 s.
- Takes: plain use, defaults. The subquery of 1, over 16 readers, a count of a project's 30,000 tasks, and 20 touches of the project a second. It passes with USERS=16, with windows, and with plain lists of 5,000 tasks (at three times the CPU).
- Promises: B4, P93.
- Cause: `View::is_flip` (views/view.rs) takes every new version for a flip, and `Locator::by_name` (moves.rs) checks that only for up to `readers_asked` (16) readers. Otherwise each touch reads and tests the whole group.
- Suggested fix: ask once for each distinct set of that select's own constants whether the value's support changed, before reading anything.
- Repeated: 2 of 2.
