# Testing an upgrade

## The problem

[The formats](formats.md) were tested against recorded bytes, but no two builds had ever run in one cluster. The test needs a second build, and `make test` has about a minute to spare.

## Options

| | |
|---|---|
| A switch that makes one binary write an older format | It is free, but it tests what we think an old build does, and puts test code in the product. Not built. |
| The present source, with a patch that adds a field | Both builds share every other assumption, so it could not have found the first fault below. Not built. |
| An old commit, built from nothing | It is real, but most of the time goes on libraries. A release build from nothing took about 16 minutes of CPU here. |
| **An old commit, built in the test's own target folder** | The libraries are already there. The engine's own crates are built without optimisation, which took about 40 s for each commit on a machine with a load average of 150. The binary is then cached. |

We wanted one old commit, and need two. The last commits to change the three formats came before `6c16b74`, and no ingester from before that can be rolled back to. Reverting either change on
top of the other did not apply cleanly, and would not have been a real build.

## What the test found

**The SQL in Postgres is a fourth format, and nobody had held it to any rule.** An engine accepts any schema that is newer than its own. But version 25 removed `check_batch`, which earlier builds call, and
begins a new history. By hand, from `869e205`: the upgrade gave a 409, and the rollback a 503 until the schema was uninstalled. That cannot be mended afterwards, so it is [documented](../docs/operations.md#upgrading), and the test holds later versions to
[the rule](../CONTRIBUTING.md#stored-formats). The alternative was for each leader to install its own version, older or newer. That needs rights which the recommended role lacks.

**For that role, every new version of the SQL cost all clients a refetch,** because the doctor's only script dropped the schema first. It now prints one that upgrades in place.

**A long resume took quadratic time.** The test [failed in four runs of five](results/upgrade/slow-resume.md), with no wrong state: the client that had been away from the start did not catch up in 60 s. We first blamed the machine's load, and then the unoptimised build.
The record showed that most of its requests took 0.1 s, and every third took 8 s. [The rule for long resumes](long-resumes.md) counts the missed changes whenever a page looks dense or ends inside a transaction, and it forgot the result. So it read the rest of the history again for such a page.
The present build had the same fault. The count is now kept with the subscription, and only extended to the head of the log. A resume of 7,000 changes that needs 31 reads of the store took 288, and now takes 62.

The old builds cannot be mended, and it is they that serve the last resume. So the test gives them, and only them, a `--resume-grace` of an hour, which switches the counting off. Its limits and load are as they were,
and it gained a client that is away for the whole upgrade and resumes on the present build, with the default. It then passed in four runs of four, beside a release build, and in two of two across SQL versions 25 and 26.

## The absent client was timed while it was away

Both upgrade tests later failed with one late delivery each ([the verdicts](results/make-test-d796e3e.txt)). It was the client that the test itself keeps away for the whole
upgrade. Nothing told the judge of that, so the limit of 15 s applied to the time that the upgrade took. The test now records the absence, and the limit applies from the client's return.
